#!/usr/bin/env python3
"""A shared swarm has moved. A friend runs `kestrel join` with the new link while the sharer's machine is off. It says "Joined", but keeps the old link,
so the friend cannot reach the swarm when it is back. --control joins while the swarm runs."""
from lib import *


def test():
    op, friend = Machine("op"), Machine("friend")
    file, second = generate("m.gguf"), generate("second.gguf", 2)
    need(friend.chat(share(op, file, "--no-profile")).stdout == reference(file), "the first chat failed")
    op.stop()
    op.port = port()
    link = share(op, second, "--no-profile")
    if not CONTROL:
        op.stop()
    joined = friend.attempt("join", link)
    if not CONTROL:
        share(op)
    done = friend.chat("second")
    return joined.returncode == 0 and done.stdout != reference(second), \
        f"join exited {joined.returncode} with {joined.stderr.strip()!r}; with the swarm back, the chat exited {done.returncode}: {last(done.stderr)[:150]}"


main(test)
