"""B14, F8: in `kestrel run MODEL | tee log`, a long line is pasted, and then a message between triple quotes. Does each reach the model whole?

A reply's hash of logits is compared with that of the same text by API. --control leaves the output on the terminal."""
from lib import *
import shlex


def check():
    _, member = swarm(m=model())
    node = member().serve("-v")
    hashes = lambda: re.findall(r"logits=(\w+)", node.log())
    terminal = Terminal(["sh", "-c", shlex.join(node.command + ["run", "m", "--max-tokens", "1", "--temperature", "0"]) + ("" if CONTROL else f" | tee {TMP}/transcript")])

    def type_in(text):
        before = len(hashes())
        for at in range(0, len(text), 500):
            terminal.type(text[at:at + 500])
            with contextlib.suppress(AssertionError):
                terminal.read("(?!)", 0.3)
        with contextlib.suppress(AssertionError):
            terminal.read("(?!)", 3)
        return hashes()[before:]

    def by_api(text):
        assert node.chat("m", text, max_tokens=1)[0] == 200
        return hashes()[-1:]

    terminal.read(">>> ")
    long = "".join(f"{n:04}," for n in range(1200))
    got = type_in(f"\x1b[200~{long}\x1b[201~\r")
    type_in("/clear\r")
    turns = len(type_in('"""one\rtwo\rthree"""\r'))
    whole, cut = got == by_api(long), got in (by_api(long[:4095]), by_api(("\x1b[200~" + long)[:4095]))
    assert whole or cut or not got, got
    return cut or turns != 1, f"a line of 6,000 characters arrived {'cut to 4,095' if cut else 'whole' if whole else 'not at all'}, and a quoted message of three lines made {turns} turns"


main(check)
