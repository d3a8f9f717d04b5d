#!/usr/bin/env python3
"""With the seed down, `kestrel discard` succeeds in silence but reaches nobody, so the repair for which `status` advises it never comes.

Promise (A6, D4, D18, and "Where two promises meet": "the repair waits ... and the operator can run `kestrel discard`").
Cause: the command (cmd/kestrel/discard.go) only signs, and leaves the sending to the seed. `ban` and `withdraw` send the catalogue themselves.
--control keeps the seed running. With --ban, the operator bans an address afterwards, which takes the discard along."""
from lib import *


def scenario():
    swarm = Swarm(old=generate("old", 3, 30, 2, "--dense", "21kB")).start("--unpaced")
    donors = [swarm.member(f"d{i}", ip=f"127.25.{i + 1}.1").donate(1000000) for i in range(5)]
    need(lambda: swarm.least("old") >= 2 and swarm.status()["at_rest"], 90, "two copies")
    retired = set().union(*[d.slices() for d in donors])
    swarm.operator.do("withdraw", "old")
    swarm.publish("live", generate("live", 2, 20, 1, "--dense", "21kB"))
    need(lambda: swarm.least("live") >= 3, 90, "three copies")
    names = set().union(*[d.slices() for d in donors]) - retired
    if not CONTROL:
        swarm.seed.kill()
    donors.pop().kill()
    time.sleep(20)
    need(lambda: "kestrel discard" in swarm.operator.do("status").stdout, 60, "the advice to discard")
    done = swarm.operator.do("discard")
    if "--ban" in sys.argv:
        swarm.operator.do("ban", "198.51.100.7")
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 75)
    return not repaired, f"discard said {done.stdout + done.stderr!r}; {time.time() - began:.0f} s later the slices by copies are {histogram(donors, names)}"


main(scenario)
