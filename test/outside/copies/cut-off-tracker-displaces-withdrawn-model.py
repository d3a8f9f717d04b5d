#!/usr/bin/env python3
"""Three donors hold a live model, and three others a model that was just withdrawn. The second tracker, which nobody follows, is cut off from the
first three. Their copies are all there, and the first tracker sees them. Needs root.

Control: no cut."""
import time
import netlib as lib


def script(world, control):
    host, member = lib.small_swarm(world, old=lib.synthetic(world, "old", "--layers 2 --experts 20 --seed 1"))
    second = lib.add_tracker(world, host, "second")
    time.sleep(3)
    keepers, holders = [member(f"k{i}") for i in range(3)], [member(f"h{i}") for i in range(3)]
    for d in keepers:
        d.start("donate", "--disk", "1100kB")
    lib.wait_for("three copies", lambda: lib.least_copies(host) >= 3)
    old = set(lib.slices(keepers[0]))
    for d in keepers:
        d.stop()
    host.do("withdraw", "old", check=True)
    host.do("publish", lib.synthetic(world, "live", "--layers 2 --experts 20 --seed 2"), "--name", "live", "--no-profile", check=True)
    for d in holders:
        d.start("donate", "--disk", "100MB")
    lib.wait_for("three copies", lambda: lib.least_copies(host) >= 3 and all(len(lib.slices(d)) == len(old) for d in holders))
    for d in keepers:
        d.start()
    lost = lambda: len(old - {n for d in keepers for n in lib.slices(d)})
    time.sleep(30)
    if lost():
        raise lib.SetUp("the withdrawn model went before the cut")
    if not control:
        world.filter(add=[rule for d in holders for rule in ((d, second), (second, d))])
    began = time.time()
    while not lost() and time.time() - began < 100:
        time.sleep(1)
    took = time.time() - began
    time.sleep(10)
    return lost(), f"after {took:.0f} s, {lost()} of the withdrawn model's {len(old)} slices are on no donor; the live model has {lib.least_copies(host)} copies at the fewest"


lib.main(script)
