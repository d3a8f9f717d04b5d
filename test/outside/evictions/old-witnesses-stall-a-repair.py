#!/usr/bin/env python3
"""An enrolled swarm is being upgraded. One donor is new, and full of fourth copies. The others run 82c33128. The seed and one donor die,
and the repair needs the room of the new donor's spare copies.

Control: every donor is new."""
import os
import time
from lib import CONTROL, Swarm, copies, generate, histogram, main, need, say, wait
from kit import OLD, donor, size


def scenario():
    first, second = generate("first", 4, 50, 1, "--dense", "21kB"), generate("second", 2, 10, 2, "--dense", "21kB")
    swarm = Swarm(first=first)
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    program = None if CONTROL else OLD
    roomy = [donor(swarm, i, "50MB", program=program) for i in range(2)]
    idle, full = donor(swarm, 2, "50MB", program=program), donor(swarm, 3, "50MB")
    need(lambda: swarm.least("first") == 4, 90, "four copies")
    held = full.slices()
    full.do("config", "disk", str(size(held) + 10000))
    idle.do("config", "no-idle-fetch", "true")
    full.stop()
    swarm.publish("second", second)
    dying = swarm.member("dying", ip="127.9.9.1").donate(int(1.1 * os.path.getsize(second)), "--mirror=second")
    need(lambda: swarm.least("second") == 3, 90, "three copies of the second model")
    full.donate(None)
    need(lambda: swarm.status()["donors"] == 5, 60, "the full donor to return")
    wait(lambda: swarm.status()["at_rest"], 5)
    donors, names = [*roomy, idle, full], roomy[0].slices()
    say(histogram(donors + [dying], names), swarm.brief())
    swarm.seed.kill()
    dying.kill()
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 60)
    return not repaired, f"{time.time() - began:.0f} s after the death, slices by copies on the disks: {histogram(donors, names)}; status: {swarm.brief()}"


main(scenario)
