#!/usr/bin/env python3
"""In a swarm with the default settings, eight donors give 3.9 times the model's size. Each is off for a few seconds in turn, as for an upgrade.
Then one dies. The other seven still have room for 3.4 copies.

Control: the operator has run `kestrel enrol --everyone`. --no-restarts: the donors are not restarted."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 50)).start()
    if CONTROL:
        swarm.operator.do("enrol", "--everyone")
    disk = int(3.9 * need(lambda: swarm.model("m").get("bytes"), 30, "the model") / 8)
    donors = [swarm.member(f"d{i}").donate(disk) for i in range(8)]
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    time.sleep(5)
    names = set().union(*(d.slices() for d in donors))
    say("at first:", histogram(donors, names))
    for d in donors * ("--no-restarts" not in sys.argv):
        d.stop()
        time.sleep(4)
        d.donate(disk)
        time.sleep(3)
    time.sleep(10)
    say("before the death:", histogram(donors, names), swarm.brief())
    victim = max(donors, key=lambda d: sum(k < 3 for k in copies(set(donors) - {d}, names).values()))
    victim.kill()
    donors.remove(victim)
    if min(copies(donors, names).values()) >= 3:
        raise SetUp("no slice needs repair")
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 90)
    say(swarm.operator.do("status", check=False).stdout)
    return not repaired, f"{time.time() - began:.0f} s after the death, slices by copies on the disks: {histogram(donors, names)}; status: {swarm.brief()}"


main(scenario)
