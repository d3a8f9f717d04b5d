#!/usr/bin/env python3
"""An operator makes a new swarm with the same file, and the five donors move to it. They fill up with spare copies, and have room for 3.3 of two models.
The operator trusts everyone, and publishes a second model.

Control: the donors were never in the first swarm."""
from lib import *


def scenario():
    path = generate("m", 4, 25)
    disk = int(1.05 * os.path.getsize(path))
    donors = [Node(f"d{i}") for i in range(5)]
    if not CONTROL:
        first = Node("first")
        first.do("init", f"127.0.0.1:{first.port}")
        first.do("publish", path, "--name", "m", "--no-profile")
        first.start("host", "--new-swarm")
        for d in donors:
            d.do("join", first.do("invite").stdout.strip(), *d.listen)
            d.donate(disk // 10)
        need(lambda: all(d.slices() for d in donors), 60, "slices from the first swarm")
        for node in donors + [first]:
            node.stop()
    swarm = Swarm(m=path).start("--unpaced")
    swarm.operator.do("enrol", "--everyone", check=False)
    for d in donors:
        d.do("join", swarm.invite, *d.listen)
        d.donate(disk)
    need(lambda: swarm.least("m") >= 4, 90, "four copies")
    time.sleep(5)
    say(swarm.brief())
    swarm.publish("new", generate("new", 2, 25, 2))
    began = time.time()
    placed = wait(lambda: swarm.least("new") >= 3, 70)
    return not placed, f"{time.time() - began:.0f} s after the second model was published: {swarm.brief()}"


main(scenario)
