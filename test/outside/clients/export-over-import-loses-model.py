"""C16, C18, A4: a model is imported from a file whose header differs, and exported over that file to get the publisher's own. Does it still run offline?

--control exports to another name."""
from lib import *


def check():
    _, member = swarm(m=FLEDGLING)
    node, mine = member(), f"{TMP}/mine.gguf"
    # The same weights under a longer header, as another uploader's file has.
    os.rename(split(FLEDGLING, f"{TMP}/mine", 1)[0], mine)
    assert "100.0%" in node.do("import", "m", mine).stdout
    exported = node.do("export", "m", f"{TMP}/other.gguf" if CONTROL else mine, check=False)
    got = reply(node, "m", "--offline")
    return got.stdout != full_reply(FLEDGLING).stdout, f"export exits {exported.returncode}; offline, the model then gives: {got.stdout or got.stderr.strip()[-200:]}"


main(check)
