#!/usr/bin/env python3
"""A shared swarm changes its address after the backup was made. It is restored at a third address, and prints a new link. A friend who had followed
the first move cannot use that link. --control makes the backup after the first move."""
from lib import *


def test():
    op, friend = Machine("op"), Machine("friend")
    file = generate("m.gguf")
    share(op, file, "--no-profile")
    op.stop()
    if not CONTROL:
        back_up(op)
    op.port = port()
    link = share(op)
    need(friend.chat(link).stdout == reference(file), "the first chat failed")
    op.stop()
    if CONTROL:
        back_up(op)
    restore(op)
    op.port = port()
    link = share(op)
    second = generate("second.gguf", 2)
    op.do("publish", second, "--name", "second", "--no-profile")
    joined = friend.attempt("join", link)
    friend.chat("second")  # The friend refuses the restored folder's catalogue, and reports its own.
    mend = op.attempt("catch-up")
    done = friend.chat("second")
    return done.stdout != reference(second), (f"join with the new link exited {joined.returncode}; the chat exited {done.returncode}: {last(done.stderr)[:130]}; "
                                              f"catch-up said {last(mend.stderr)!r}")


main(test)
