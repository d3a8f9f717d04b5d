#!/usr/bin/env python3
"""A ban while the seed is stopped silently ends a discard, so the new version never gets its three copies.

Promise (`kestrel discard --help`, D18): a discard holds until a model is next withdrawn or replaced, a catch-up, or a stolen key's replacement.
Cause: Interim (internal/model/publish/interim.go) raises the version through commit, which renews no discard. Only update does.
--control leaves out the ban."""
from lib import *


def scenario():
    old, new = generate("old", 4, 30, 1, "--dense", "40kB"), generate("new", 4, 30, 2, "--dense", "40kB")
    swarm = Swarm(m=old).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(int(os.path.getsize(old) * 1.1)) for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    before = donors[0].slices()
    swarm.seed.stop()
    swarm.publish("m", new)
    swarm.operator.do("discard")
    if not CONTROL:
        say(swarm.operator.do("ban", "192.0.2.0/24").stderr.strip())
    swarm.start_seed()
    need(lambda: any(d.slices() - before for d in donors), 60, "a copy of the new version")
    wait(lambda: swarm.least("m") >= 3, 45)
    return swarm.least("m") < 3, swarm.brief()


main(scenario)
