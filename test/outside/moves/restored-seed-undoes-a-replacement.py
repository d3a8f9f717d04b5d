#!/usr/bin/env python3
"""A12, B7 and G15: a node that comes back with an old disk catches up first, and a restore undoes nothing.

The only server is restored from an older image of its disk, and the up-to-date backup of operator/ is put over that. `host` is started before the newest GGUF file
is back. The donors have three copies of that version. The seed signs a catalogue that lists the replaced one again, and every node takes it. --control restores only
what the guide lists, with the file still away."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    fill(op, invite)
    user.start("serve", "--join", invite)
    first = api_chat(user, "m")["kestrel"]["version"]
    shutil.copytree(op.dir, path("image"))
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    need(wait(lambda: "ready to announce" in op.attempt("status").stdout, 60, 1), "the new version did not get three copies")
    need(api_chat(user, "m")["kestrel"]["version"] != first, "the swarm did not get the new version")
    back_up(op)
    op.stop(signal.SIGKILL)
    os.remove(path("v2.gguf"))
    restore(op)
    if not CONTROL:
        for role in ("tracker", "seed"):
            shutil.copytree(path("image", role), op.file(role), dirs_exist_ok=True)
    op.start("host")
    time.sleep(40)
    got = api_chat(user, "m").get("kestrel", {})
    stale = got.get("version") == first
    return stale, f"a new conversation got the {'replaced' if stale else 'new'} version: {got}"


main(test)
