#!/usr/bin/env python3
"""C17: after `import --copy` the file can be deleted. Three versions with different chunks are read from one file, and the cache has room for two and a half. The file lacks one
slice of the middle version, so that one is left out of the sum, although the rest of it is copied. --control gives the file all of it, and the copy is then refused."""
from lib import *


def test():
    file = generate("mine.gguf", slice="60kB", experts=4)
    data = open(file, "rb").read()
    open(path("middle.gguf"), "wb").write(data if CONTROL else data[:-5000] + b"x" * 100 + data[-4900:])
    op, user = Machine("op"), Machine("user")
    listen = ["--listen", f"127.0.0.1:{user.port}"]
    invite = op.init()
    op.do("publish", file, "--name", "keep", "--no-profile")
    op.start("host", "--new-swarm")
    user.do("join", invite)
    for source, chunk in ((file, "16384"), (path("middle.gguf"), "20000"), (file, "32768")):
        op.do("publish", source, "--name", "m", "--chunk", chunk, "--no-profile")
        user.do("import", "m", file, *listen)

    def held():
        listed = json.loads(user.do("list", "--json", "--offline"))
        return [m["local_bytes"] for m in listed["models"] + listed["retired"] if m["name"] != "keep"]
    before = held()
    copy = user.attempt("import", "m", file, "--copy", "--cache", str(len(data) * 5 // 2), *listen)
    if copy.returncode:
        return False, "the copy was refused: " + last(copy.stderr)
    os.remove(file)
    return held() != before, f"the copy said {last(copy.stdout)!r}; the listed and the replaced versions had {before} bytes, and have {held()}"


main(test)
