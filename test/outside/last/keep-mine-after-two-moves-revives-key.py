#!/usr/bin/env python3
"""A leaked signing key is retired by `rotate-key`. An older backup is restored, and its tracker's address is changed twice before it hears from the swarm.
`catch-up --keep mine` then keeps the leaked key in force. --control changes no address."""
from lib import *


def test():
    op, member, thief = Machine("op"), Machine("member"), Machine("thief")
    op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    tracker_id = op.signed()["charter"]["trackers"][0]["id"]
    member.start("donate", "--disk", "10MB", "--join", op.do("invite"))
    back_up(op)
    shutil.copytree(op.file("operator"), thief.file("operator"), ignore=shutil.ignore_patterns("root.key"))
    leaked = op.signed()["charter"]["key"]
    op.do("rotate-key")
    await_heard(op, member)
    op.stop()
    restore(op)
    for host in [] if CONTROL else ["localhost", "127.0.0.1"]:
        op.do("trackers", "--add", f"{tracker_id}@{host}:{op.port}")
    op.do("ban", "198.51.100.0/24")
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health() or []), 30), "the host did not hear from the member")
    first = op.attempt("catch-up", "--dry-run")
    op.do("catch-up", "--keep", "mine")
    await_heard(op, member)
    revived = op.signed()["charter"]["key"] == leaked
    # The thief has only the old key, and the catalogue that any member has.
    shutil.copy(op.file("operator", "catalog.json"), thief.file("operator"))
    forged = generate("forged.gguf", 9)
    signed = thief.attempt("publish", forged, "--name", "m", "--no-profile")
    thief.try_start("seed", "--advertise", f"127.0.0.1:{thief.port + 1}")
    time.sleep(3)
    reply = member.attempt("run", "m", "hello", "--max-tokens", "8", "--patience", "10s").stdout
    return revived, (f"plain catch-up exited {first.returncode}; after --keep mine the leaked key is {'in force' if revived else 'not in force'}; the thief's publish exited "
                     f"{signed.returncode}, and a member's reply is {'the thief' if reply == reference(forged) else 'not the thief'}'s")


main(test)
