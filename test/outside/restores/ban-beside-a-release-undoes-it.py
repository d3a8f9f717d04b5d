#!/usr/bin/env python3
"""Donors hold three copies of a staged version. The seed is stopped, and the first of two trackers is silent. The operator runs `release`, and `ban`
in another terminal while that waits for the silent tracker. Once both have succeeded, a newcomer must get the released version.

Control: `ban` is run after `release` has ended."""
import signal
import time
from lib import CONTROL, SetUp, Swarm, main, need, say
from kits.signing import ask, await_copies, reply_of, second_tracker, small, status


def scenario():
    old, new = small("v1", 1), small("v2", 2)
    swarm = Swarm(m=old).start()
    op = swarm.operator
    op.invite = swarm.invite
    second_tracker(op)
    swarm.invite = op.do("invite").stdout.strip()
    donors = [swarm.member(f"donor{i}").donate("50MB") for i in range(3)]
    op.do("publish", new, "--name", "m", "--no-profile", "--staged")
    need(lambda: all(len(d.slices()) == 260 for d in donors), 90, "copies of both versions")
    swarm.seed.stop()
    swarm.tracker.signal(signal.SIGSTOP)
    need(lambda: status(op).get("ready"), 90, "the second tracker to catch up")
    await_copies(op, "m", staged=True)
    release = op.spawn("release", "m")
    if CONTROL:
        release.wait(60)
    else:
        time.sleep(1.5)  # Each command waits three seconds for the silent tracker.
    ban = op.do("ban", "198.51.100.0/24")
    if release.wait(60):
        raise SetUp("release failed")
    say("release:", release.stdout.read(), "ban:", ban.stderr)
    user = swarm.member("user")
    user.start("serve", *user.listen)
    reply, about = ask(user)
    if reply not in (reply_of(old), reply_of(new)):
        raise SetUp(about)
    undone = reply == reply_of(old)
    return undone, f"after `Released m.`, a newcomer gets the {'replaced' if undone else 'released'} version: {about}"


main(scenario)
