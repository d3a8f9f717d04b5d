#!/usr/bin/env python3
"""shrink-storm.py SEED: every donor raises `headroom` at once, some lower `disk`, and one leaves, under pauses, kills and a tracker's restart.
No slice of the withdrawn and the replaced model may lose its last copy, and spare copies must be gone within two minutes."""
import random
from lib import *


def scenario():
    rng = random.Random(sys.argv[1])
    a, b, c = (generate(f"m{n}", 4, 30, n, "--dense", "40kB") for n in (1, 2, 3))
    swarm = Swarm(a=a, b=b).start("--unpaced")
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    donors = [swarm.member(f"d{i}", ip=f"127.19.{i + 1}.1").donate(os.path.getsize(a) * 5) for i in range(6)]
    need(lambda: min(swarm.least("a"), swarm.least("b")) >= 3, 90, "three copies")
    names = set().union(*[d.slices() for d in donors])
    os.remove(a), os.remove(b)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "a"), swarm.publish("b", c)
    time.sleep(rng.choice([0.5, 5]))
    for d in donors:
        if rng.random() < 0.5:
            d.do("config", "disk", "1MB")
        d.do("config", "headroom", "900TB")
    leaver = donors[0].spawn("leave")
    for _ in range(8):
        d, what = rng.choice(donors[1:]), rng.choice(["stop", "kill", "tracker", "relist"])
        if what == "stop":
            d.signal(signal.SIGSTOP), time.sleep(rng.uniform(1, 5)), d.signal(signal.SIGCONT)
        elif what == "kill":
            d.kill(), d.donate("1MB")
        elif what == "tracker":
            swarm.tracker.kill(), swarm.tracker.start("tracker", *swarm.tracker.listen)
        else:
            swarm.operator.do("ban", f"198.51.{rng.randrange(250)}.0/24", check=False)
        time.sleep(rng.uniform(0, 2))
    say(histogram(donors, names))
    wait(lambda: max(histogram(donors, names)) <= 1, 120)
    found = histogram(donors, names)
    return set(found) != {1}, f"retired slices by copies {found}; files {[len(d.slices()) for d in donors]}; leave {leaver.poll()}"


main(scenario)
