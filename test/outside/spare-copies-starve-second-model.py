#!/usr/bin/env python3
"""In a swarm with the default settings, eight donors give 3.3 times the size of two models. The small one is published first, the tracker is restarted, and then the large one is published.

Control: the operator has run `kestrel enrol --everyone`."""
from lib import *


def scenario():
    small, large = generate("small", 4, 25), generate("large", 4, 50, 2)
    swarm = Swarm(small=small).start()
    if CONTROL:
        swarm.operator.do("enrol", "--everyone")
    disk = int(3.3 * (os.path.getsize(small) + os.path.getsize(large)) / 8)
    donors = [swarm.member(f"d{i}").donate(disk) for i in range(8)]
    need(lambda: swarm.least("small") >= 3, 90, "three copies")
    # Some slices may never get a fourth, if the donors that lack them are all half full.
    need(lambda: sum(len(d.slices()) for d in donors) >= 4 * swarm.model("small")["slices"], 60, "four copies on average")
    time.sleep(10)
    say("at first:", swarm.brief())
    swarm.tracker.stop()
    swarm.tracker.start("tracker", *swarm.tracker.listen)
    need(lambda: swarm.status()["ready"], 60, "the tracker to catch up")
    swarm.publish("large", large)
    began = time.time()
    done = wait(lambda: swarm.least("large") >= 3, 60)
    say(swarm.operator.do("status", check=False).stdout)
    return not done, f"after {time.time() - began:.0f} s: {swarm.brief()}"


main(scenario)
