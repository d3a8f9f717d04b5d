#!/usr/bin/env python3
"""After `share` has moved, `run NEW-LINK` says "Joined" but fails on a machine that runs `donate` or `serve`. --control stops that process first."""
from lib import *


def scenario():
    model, op, moved, friend = generate("m", 4, 32), Node("operator"), Node("moved"), Node("friend")

    def share(port, *args):
        op.process = op.spawn("share", *args, "--address", f"127.0.0.1:{port}", "--json")
        return json.loads(op.process.stdout.readline())["link"]

    friend.do("join", share(op.port, model, "--name", "m", "--no-profile"))
    friend.start("serve", *friend.listen)
    op.stop()
    link = share(moved.port)
    if CONTROL:
        friend.stop()
    got = friend.do("run", link, "m", "hello", "--max-tokens", "8", check=False, timeout=200)
    failed = got.stdout != reference(model)
    return failed, "`run NEW-LINK` " + (f"exits {got.returncode} with {got.stderr.strip()[-420:]!r}" if failed else "gives the right reply")


main(scenario)
