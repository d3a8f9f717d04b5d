"""F9, G4: during `pull --background`, the operator publishes the same weights with a corrected chat template. Does the pull finish, or say that it has stopped?

--control publishes the same file again."""
from lib import *


def check():
    raw = open(FLEDGLING, "rb").read()
    at = raw.index(b"tokenizer.chat_template")
    at = raw.index(b"{% ", at) if b"{% " in raw[at:at + 2000] else raw.index(b"fledgling")
    with open(f"{TMP}/corrected.gguf", "wb") as f:
        f.write(raw if CONTROL else raw[:at + 2] + b"\t" + raw[at + 3:])
    operator, member = swarm(m=FLEDGLING)
    node = member().serve("--max-download", "2Mbit")
    node.do("pull", "--background", "m")
    listed = lambda: json.loads(node.do("list", "--json").stdout)["models"][0]
    until(lambda: listed().get("local_slices", 0) > 50, 30, "the pull to begin")
    operator.do("publish", f"{TMP}/corrected.gguf", "--name", "m")
    time.sleep(2)
    node.do("config", "--unset", "max-download")
    with contextlib.suppress(AssertionError):
        until(lambda: (m := listed()).get("local_slices") == m["slices"], 30, "the pull")
    m, table = listed(), node.do("list").stdout
    said = re.search("background|fetch", table + node.log())
    return m.get("local_slices") != m["slices"] and not said, f"30 s later the machine has {m.get('local_slices', 0)} of {m['slices']} slices; list and the log say: {' '.join(table.split())!r} {said}"


main(check)
