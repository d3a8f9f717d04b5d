#!/usr/bin/env python3
"""The guide: "If your copy is behind, the log and /healthz say so, and every command that would sign refuses to", and catch-up mends it.

The server is down, and is restored at a new address from a backup that lacks one change. The old server then comes back. It refuses the new seed's catalogue, and the seed
drops that answer. --control has a current backup. --mend runs catch-up on the old server, and then on the new one."""
from lib import *


def test():
    move = Move()
    if not CONTROL:
        move.copy_folder()
    move.old.do("ban", "192.0.2.0/24")
    await_heard(move.old, move.donors[0])
    if CONTROL:
        move.copy_folder()
    move.old.stop()
    move.readdress()
    move.host(move.new)
    move.host(move.old)
    time.sleep(25)
    if "--mend" in sys.argv:
        for server in (move.old, move.new):
            done = server.attempt("catch-up")
            print(server.name, done.returncode, done.stdout, done.stderr)
            time.sleep(10)
    dry = move.new.attempt("catch-up", "--dry-run")
    if any("behind" in p or "catch-up" in p for p in move.new.health()) or "192.0.2.0" in dry.stdout:
        return False, "the new server says that it is behind"
    failed, saw = move.verdict()
    return failed, f"{saw}; the new server's /healthz: {move.new.health()}; its dry run: {last(dry.stdout + dry.stderr)}"


enter_namespace()
main(test)
