"""B1, H5: under serve, run ignores KESTREL_CONTEXT without a word, and gives another reply than the full file with the same setting.

--control gives serve the variable too."""
from lib import *


def check():
    path = model(" word", loop=True)
    _, member = swarm(m=path)
    node = member()
    if CONTROL:
        os.environ["KESTREL_CONTEXT"] = "512"
    node.serve()
    os.environ["KESTREL_CONTEXT"] = "512"
    want, got = full_reply(path, tokens=999), reply(node, tokens=999)
    assert want.stdout, want.stderr
    return bool(got.stdout) and got.stdout != want.stdout, f"the file gives {want.stdout.count('word')} words, and the swarm {got.stdout.count('word')} with status {got.returncode}"


main(check)
