#!/usr/bin/env python3
"""A second tracker is down while a model is replaced. Donors copy the new version, and a volunteer chats with it. The server is lost. The
operator starts the second tracker again, restores a backup that lacks nothing, and runs step 3 of a move. The volunteers are paused for that
moment, so that none redials first. A new conversation must still get the new version.

Control: the second tracker goes down only after it has heard of the replacement."""
import signal
from lib import CONTROL, Host, Node, SetUp, main, need, say, wait
from kits.signing import ask, backup, reply_of, second_tracker, small


def scenario():
    old, new = small("v1", 1), small("v2", 2)
    op = Host(old).host("--new-swarm")
    second = second_tracker(op)
    donors = [Node(f"donor{i}", op.invite).donate("50MB") for i in range(3)]
    need(lambda: all(len(d.slices()) == 130 for d in donors), 90, "copies of the old version")
    if not CONTROL:
        second.kill()
    op.publish(new)
    need(lambda: all(len(d.slices()) == 260 for d in donors), 90, "copies of the new version")
    user = Node("user", op.invite)
    user.start("serve", *user.listen)
    if ask(user)[0] != reply_of(new):
        raise SetUp("the new version does not answer")
    moved = Node("moved")
    backup(op, moved.dir)
    op.kill()
    second.kill()
    for volunteer in *donors, user:
        volunteer.signal(signal.SIGSTOP)
    second.start("tracker", *second.listen)
    say(moved.do("trackers", "--add", f"{op.id}@{moved.ip}:{moved.port}").stderr)
    for volunteer in *donors, user:
        volunteer.signal(signal.SIGCONT)
    need(lambda: user.catalogue("chatter") == second.catalogue("tracker"), 90, "the volunteer to redial")
    wait(lambda: (answer := ask(user))[0] and answer[1]["confirmed"], 60, every=2)
    reply, about = ask(user)
    if reply not in (reply_of(old), reply_of(new)):
        raise SetUp(about)
    undone = reply == reply_of(old)
    return undone, f"a volunteer who had the new version now gets the {'replaced' if undone else 'new'} one: {about}"


main(scenario)
