#!/usr/bin/env python3
"""In a swarm with the default settings, eight donors give 3.9 times the model's size. One is off for a while, the tracker is restarted meanwhile,
and it comes back. That happens three times. Then one donor dies. The other seven still have room for 3.4 copies.

Control: the operator has run `kestrel enrol --everyone`."""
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
    for d in donors[:3]:
        d.kill()
        wait(lambda: min(copies(set(donors) - {d}, names).values()) >= 3, 30)
        swarm.tracker.stop()
        swarm.tracker.start("tracker", *swarm.tracker.listen)
        d.donate(disk)
        need(lambda: swarm.status()["ready"], 60, "the tracker to catch up")
        time.sleep(5)
        say(f"{d.name} is back:", histogram(donors, names))
    time.sleep(15)
    say("before the death:", histogram(donors, names), swarm.brief())
    victim = max(donors, key=lambda d: sum(k < 3 for k in copies(set(donors) - {d}, names).values()))
    victim.kill()
    donors.remove(victim)
    if min(copies(donors, names).values()) >= 3:
        raise SetUp("no slice needs repair")
    began = time.time()
    repaired = wait(lambda: min(copies(donors, names).values()) >= 3, 60)
    say(swarm.operator.do("status", check=False).stdout)
    return not repaired, f"{time.time() - began:.0f} s after the death, slices by copies on the disks: {histogram(donors, names)}; status: {swarm.brief()}"


main(scenario)
