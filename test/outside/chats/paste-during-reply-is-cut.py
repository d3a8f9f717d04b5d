"""F8, "To send several lines, paste them": text that is pasted while a reply is still coming is cut, or sent line by line.

Between two prompts the line editor gives the terminal back in its cooked mode, with bracketed paste off. The system then keeps
only 4,095 bytes of a line, and the editor later takes each line break for Enter. The model answers the remains, with no error.
The script marks a paste only if the program has asked for that, as a terminal does. The file history shows what was sent.
--control pastes once the reply is over."""
import select
from lib import *


def check():
    Node().do("generate", f"{TMP}/m.gguf", "--layers", "2", "--experts", "8")
    _, member = swarm(m=f"{TMP}/m.gguf")

    def sent(text):
        node, screen = member(), b""
        terminal = Terminal(node.command + ["run", "m", "--max-tokens", "6", "--token-time", "300ms"])

        def watch(quiet):
            nonlocal screen
            while select.select([terminal.fd], [], [], quiet)[0]:
                screen += os.read(terminal.fd, 1 << 16)

        while b">>> " not in screen:
            watch(0.5)
        terminal.type("Hello\r")
        time.sleep(0.7)
        watch(3 if CONTROL else 0)
        marked = screen.rfind(b"\x1b[?2004h") > screen.rfind(b"\x1b[?2004l")
        terminal.type("\x1b[200~" * marked + text.replace("\n", "\r") + "\x1b[201~" * marked)
        watch(4)
        terminal.type("\r")
        watch(4)
        return [json.loads(line)["block"] for line in open(f"{node.dir}/history")][1:]

    wrong = []
    for text in "Fix this:\ndef f():\n    return 1", "Some words. " * 400 + "Now translate that.":
        got = sent(text)
        assert got, "nothing was sent"
        if got != [text]:
            wrong.append(f"{len(text)} bytes that end {text[-12:]!r} were sent as {[(len(m), m[-12:]) for m in got]}")
    return bool(wrong), "; ".join(wrong) or "each paste was sent whole"


main(check)
