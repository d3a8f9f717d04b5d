#!/usr/bin/env python3
"""The swarm has a second tracker and three donors. The server is set up from a backup that lacks one ban. Before the new machine can reach the second
tracker, the operator publishes a new version and runs step 3 of a move. The swarm refuses those changes, so a volunteer must still be able to chat.

Control: nothing is published."""
import glob
from lib import CONTROL, Host, Node, ROOT, last, main, need
from kits.signing import await_behind, backup, reply_of, second_tracker, small


def scenario():
    v1, v2 = small("v1", 1), small("v2", 2)
    op = Host(v1).host("--new-swarm")
    second = second_tracker(op)
    donors = [Node(f"donor{i}", op.invite).donate("50MB") for i in range(3)]
    need(lambda: all(len(d.slices()) == 130 for d in donors), 90, "three copies")
    saved = backup(op, f"{ROOT}/backup")
    op.do("ban", "198.51.100.0/24")
    op.await_heard(donors)
    user = Node("user", op.invite)
    user.do("list")
    op.kill()
    op.restore(saved)
    second.stop()
    if not CONTROL:
        op.publish(v2)
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    second.start("tracker", *second.listen)
    op.host()
    await_behind(op)
    need(lambda: glob.glob(f"{second.dir}/tracker/**/rival.json", recursive=True), 60, "the second tracker to refuse the changes")
    chat = user.chat("m", "--patience", "30s")
    failed = chat.stdout not in (reply_of(v1), reply_of(v2))
    return failed, "beside three donors and two trackers, the chat " + (f"failed: {last(chat.stderr)}" if failed else "worked")


main(scenario)
