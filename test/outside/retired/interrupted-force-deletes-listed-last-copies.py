#!/usr/bin/env python3
"""Ctrl-C during `config disk SIZE --force` does not stop it, but makes it delete a listed model's last copies in place of spare ones.

Promise (C13): the least needed copies go first. Without the Ctrl-C, the same command loses no slice of the listed model.
Cause: Donor.Force (internal/peer/donor/shed.go) first spends up to 5 s on a withdrawn model, here because one donor has just gone to sleep.
If the caller hangs up meanwhile, the lookup of
the other holders fails at once, every slice counts as a last copy, and they are deleted in the order of a list.
--control lets the command finish."""
from lib import *


def scenario():
    live, old = generate("live", 4, 30, 1, "--dense", "40kB"), generate("old", 2, 20, 2, "--dense", "40kB")
    size = os.path.getsize(live)
    swarm = Swarm(live=live).start()
    big = swarm.member("big", ip="127.19.1.1").donate(size * 20)
    small = swarm.member("small", ip="127.19.2.1").donate(int(size * 0.4))
    asleep = swarm.member("asleep", ip="127.19.3.1").donate("1MB")
    rest = lambda name: need(lambda: swarm.least(name) >= 1 and swarm.status()["at_rest"], 120, "rest")
    rest("live")
    names = big.slices()
    swarm.publish("old", old)
    time.sleep(3)
    rest("old")
    os.remove(old)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "old")
    time.sleep(6)
    swarm.seed.stop()
    say(f"the listed model's slices by copies: {histogram([big, small, asleep], names)}")
    asleep.signal(signal.SIGSTOP)
    command = big.spawn("config", "disk", str(int(size * 0.85)), "--force")
    if not CONTROL:
        time.sleep(2)
        if command.poll() is not None:
            return False, "the command had ended before the Ctrl-C"
        command.send_signal(signal.SIGINT)
    command.wait()
    time.sleep(10)
    found = histogram([big, small, asleep], names)
    return 0 in found, f"exit {command.returncode}; the listed model's slices by copies: {found}"


main(scenario)
