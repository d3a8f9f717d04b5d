#!/usr/bin/env python3
"""Four enrolled donors each have a whole model, and the seed is dead. All are forced at the same moment to keep a third of it,
which leaves room for every slice.

Control: each is forced after the one before it has ended."""
from lib import CONTROL, SetUp, Swarm, generate, histogram, main, need
from kit import donor


def scenario():
    swarm = Swarm(m=generate("m", 4, 100, 1, "--dense", "21kB")).start()
    total = need(lambda: swarm.model("m").get("bytes"), 30, "the model")
    donors = [donor(swarm, i, "50MB") for i in range(4)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: swarm.least("m") == 4, 180, "four copies")
    need(lambda: all(d.catalogue("donor") == swarm.operator.catalogue("operator") for d in donors), 30, "the enrolment")
    names = donors[0].slices()
    swarm.seed.kill()

    commands = []
    for d in donors:
        commands.append(d.spawn("config", "disk", str(total // 3), "--delete-last-copies"))
        if CONTROL:
            commands[-1].wait(150)
    if any([c.wait(150) for c in commands]):
        raise SetUp("a forced command failed")
    after = histogram(donors, names)
    return 0 in after, f"afterwards, slices by copies: {after}"


main(scenario)
