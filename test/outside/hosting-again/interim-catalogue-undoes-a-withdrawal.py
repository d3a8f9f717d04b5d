#!/usr/bin/env python3
"""G5 says that `withdraw` stops a model being served, and the changelog that a withdrawn version stays withdrawn when its name is given to other weights.

While the seed is down, the operator withdraws a model, publishes other weights under its name, and bans a network. The interim catalogue that carries the
ban lists the withdrawn version again, so newcomers chat with it. Since that catalogue is later than name_reused_in, nodes count the version as merely
replaced even after the seed is back. Interim in publish/interim.go does not look at NameReusedIn. --control publishes under another name."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    first = generate("v1.gguf")
    op.do("publish", first, "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    for i in range(3):
        Machine(f"donor{i}").start("donate", "--disk", "10MB", "--join", invite)
    need(wait(lambda: "ready to announce" in op.attempt("status").stdout, 90, 1), "the donors did not get three copies")
    op.stop()
    op.start("tracker")
    op.do("withdraw", "m")
    op.do("publish", generate("v2.gguf", 2), "--name", "n" if CONTROL else "m", "--no-profile")
    op.do("ban", "198.51.100.0/24")
    need(wait(lambda: op.heard("tracker").get("access", {}).get("banned_networks"), 20), "the tracker did not get the ban")
    served = user.chat("m", "--join", invite, patience="30s").stdout == reference(first)
    op.stop()
    op.start("host")
    need(wait(lambda: op.heard("tracker") == op.signed(), 30), "the tracker did not get the folder's catalogue")
    need(user.chat("n" if CONTROL else "m", "--join", invite).returncode == 0, "the new version does not answer")
    old = [line.split(",")[-1].strip() for line in user.attempt("list", "--join", invite).stdout.splitlines() if line.startswith("m@")]
    return served, f"a newcomer {'got' if served else 'did not get'} the withdrawn version; once the seed is back, list calls it {old}"


main(test)
