#!/usr/bin/env python3
"""Where nobody is trusted, a lying tracker with a few donors of its own has every real copy of a listed model's slices deleted.

Promise (D20): a lying tracker cannot have a last copy deleted. Until the operator says whom to trust, no copy is evicted.
Cause: only trackers kept that rule. A donor obeyed any eviction for which three donors proved the slice.
The liar's donors throw their copies away afterwards. --control has it tell no lie."""
import time
from lib import *
from liar import start_liar


def scenario():
    swarm = Swarm(first=generate("first", 2, 10, 1, "--dense", "40kB")).start("--unpaced")
    start_liar(swarm)
    honest = [swarm.member(f"honest{i}").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("first") >= 3, 90, "three copies")
    names = honest[0].slices()
    own = [swarm.member(f"own{i}").donate("50MB") for i in range(6)]
    need(lambda: min(copies(own, names).values()) == len(own), 120, "the liar's donors to have the model")
    swarm.seed.kill()
    swarm.tracker.kill()
    if not CONTROL:
        with open(f"{ROOT}/lies.new", "w") as f:
            f.write(" ".join(f"{d.id}@{d.ip}:{d.port}" for d in own))
        os.rename(f"{ROOT}/lies.new", f"{ROOT}/lies")
    time.sleep(60)
    say("slices by copies on the honest donors:", histogram(honest, names))
    left = copies(honest, names).values()
    return min(left) < 3, f"{sum(n == 0 for n in left)} of {len(names)} slices lost every real copy, and {sum(n < 3 for n in left)} lost some"


main(scenario)
