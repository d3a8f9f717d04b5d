#!/usr/bin/env python3
"""G1 and B7: `publish` replaces a model in a running swarm at once, and a new conversation gets the newest version.

One model, a, was replaced while `host` was stopped, and its new file is away. With `host` running, the operator then replaces another model, b, whose file is fine.
The seed holds b back as well, and new conversations get the replaced b as confirmed for as long as a's file is away. --control leaves a's file in place."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.do("publish", generate("a1.gguf", 1), "--name", "a", "--no-profile")
    op.do("publish", generate("b1.gguf", 2), "--name", "b", "--no-profile")
    op.start("host", "--new-swarm")
    user.do("pull", "b", "--all", "--join", invite, "--listen", f"127.0.0.1:{user.port}")
    op.stop()
    op.do("publish", generate("a2.gguf", 3), "--name", "a", "--no-profile")
    if not CONTROL:
        os.rename(path("a2.gguf"), path("away"))
    op.start("host")
    user.start("serve", "--join", invite)
    first = api_chat(user, "b")["kestrel"]["version"]
    said = op.attempt("publish", generate("b2.gguf", 4), "--name", "b", "--no-profile")
    need(said.returncode == 0, said.stderr)
    time.sleep(25)
    got = api_chat(user, "b").get("kestrel", {})
    stale = got.get("version") == first
    return stale, f"25 s after the publish a new conversation got the {'replaced' if stale else 'new'} b: {got}; publish said: {last(said.stderr)}"


main(test)
