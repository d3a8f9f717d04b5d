#!/usr/bin/env python3
"""C17: after `import --copy` the file can be deleted.

The user's file has the published weights under another header, which `import` accepts (C16), and is imported in place. The operator replaces the model. The user runs
`import --copy`, which succeeds, and deletes the file. The replaced version worked offline until then, and is now gone, since only a retired version whose header the file
has is copied. The replacement is the user's very file with another --chunk, or with --weights it has one changed expert and the same --chunk.
--control gives the user's file the first version's header."""
from lib import *


def test():
    first = generate("first.gguf", slice="60kB", experts=2)
    data = open(first, "rb").read()
    at = data.index(b"general.name") + 24
    if not CONTROL:
        data = data[:at] + b"Z" + data[at + 1:]
    open(path("mine.gguf"), "wb").write(data)
    weights = "--weights" in sys.argv
    open(path("second.gguf"), "wb").write(data[:-5000] + b"x" * 100 + data[-4900:] if weights else data)
    op, user = Machine("op"), Machine("user")
    listen = ["--listen", f"127.0.0.1:{user.port}"]
    invite = op.init()
    version = "m@" + json.loads(op.do("publish", first, "--name", "m", "--no-profile", "--json"))["manifest"][:12]
    op.start("host", "--new-swarm")
    user.do("join", invite)
    user.do("import", "m", path("mine.gguf"), *listen)
    op.do("publish", path("second.gguf"), "--name", "m", "--no-profile", *([] if weights else ["--chunk", "20000"]))
    chat = lambda: user.attempt("run", version, "hello", "--max-tokens", "8", "--offline")
    need(chat().stdout == reference(first), "the first version does not work offline")
    copy = user.attempt("import", "m", path("mine.gguf"), "--copy", *listen)
    if copy.returncode:
        return False, "the copy was refused: " + last(copy.stderr)
    os.remove(path("mine.gguf"))
    after = chat()
    return after.stdout != reference(first), f"the copy said {(copy.stdout + copy.stderr).strip()!r}; without the file, the first version gives {last(after.stderr if after.returncode else after.stdout)!r}"


main(test)
