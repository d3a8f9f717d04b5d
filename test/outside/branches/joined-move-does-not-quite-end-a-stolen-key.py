#!/usr/bin/env python3
"""A server is moved from a backup of before a theft, and a donor of 56a64e4b follows the move. The server catches up while that donor is away, and a
thief gives the donor a catalogue on top of the move. When it returns, the server must say so, and the step that it names must end the stolen key.

Control: the thief signs nothing."""
import glob
import shutil
from lib import CONTROL, Host, Node, ROOT, last, main, wait
from kits.signing import await_behind, backup, small, using


def scenario():
    op = Host(small("v1", 1)).host("--new-swarm")
    witness = Node("witness", op.invite).donate("50MB")
    saved = backup(op, f"{ROOT}/backup")
    op.do("rotate-key", "--stolen")
    op.await_heard([witness])
    witness.stop()
    op.kill()
    op.restore(saved)
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    thief = Node("thief")
    backup(op, thief.dir)
    if not CONTROL:
        thief.do("ban", "203.0.113.0/24")
    op.host()
    old = using(Node("old", op.invite), "56a64e4b").donate("50MB")
    op.await_heard([old])
    old.stop()
    for path in glob.glob(f"{old.dir}/donor/**/catalog.json", recursive=True):
        shutil.copy(f"{thief.dir}/operator/catalog.json", path)
    witness.donate("50MB")
    await_behind(op)
    op.do("catch-up", "--keep", "swarm")
    old.donate("50MB")
    if wait(lambda: old.catalogue("donor") == op.catalogue("operator"), 10):
        return False, "the donor has taken the operator's catalogue"
    again = op.do("catch-up", check=False)
    if "rotate-key --stolen" not in str(op.problems()) or not again.returncode:
        return True, f"the donor keeps the thief's catalogue; /healthz says {op.problems()}, and catch-up: {last(again.stderr)}"
    op.do("rotate-key", "--stolen")
    op.await_heard([old, witness])
    return False, f"the thief was reported and ended: {last(again.stderr)}"


main(scenario)
