#!/usr/bin/env python3
"""In a swarm with the default settings, one stranger takes a new model under three names, and goes away. Three real donors then get all of it,
and nothing needs room. The stranger comes back, with one set of files linked into three folders, and later goes for good.

Control: the stranger first appears after the real donors."""
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 25)).start("--unpaced")
    size = need(lambda: swarm.model("m").get("bytes"), 30, "the model")
    names, real = [swarm.member(f"name{i}") for i in range(3)], [swarm.member(f"real{i}") for i in range(3)]

    def fill(donors, disk):
        for d in donors:
            d.donate(disk)
        count = swarm.model("m")["slices"]
        need(lambda: all(len(d.slices()) == count for d in donors), 90, "whole copies")
        time.sleep(3)

    if not CONTROL:
        fill(names, 10 * size)
        for d in names:
            d.stop()
        for d, file in itertools.product(names[1:], names[0].slices()):
            os.remove(f"{d.dir}/donor/slices/{file}")
            os.link(f"{names[0].dir}/donor/slices/{file}", f"{d.dir}/donor/slices/{file}")
    fill(real, int(1.1 * size))
    files = real[0].slices()
    say("real copies:", histogram(real, files), swarm.brief())
    fill(names, 10 * size)
    time.sleep(40)
    for d in names:
        d.kill()
    return min(copies(real, files).values()) < 3, f"slices by real copies, 40 s after the stranger's return: {histogram(real, files)}"


main(scenario)
