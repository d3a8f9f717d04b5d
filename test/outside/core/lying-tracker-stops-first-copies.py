#!/usr/bin/env python3
"""A lying tracker that is listed second, and whose orders nobody follows, must not keep a model from getting its copies. Needs root and Go."""
import time
import lib


def script(world, control):
    host, member = lib.small_swarm(world)
    lib.publish_for(world, host, 1, 2, "--layers 1 --experts 4 --top-k 1")
    liar = lib.add_tracker(world, host, "liar", liar=True)
    liar.tell(*["false-holders"] * (not control))
    time.sleep(8)
    invite, donors = host.do("invite", check=True).stdout.strip(), [member(f"d{i}") for i in range(3)]
    for d in donors:
        d.invite = invite
        d.start("donate", "--disk", "100MB")
    began = time.time()
    while lib.least_copies(host) < 3 and time.time() - began < 150:
        time.sleep(1)
    return lib.least_copies(host) < 3, f"after {time.time() - began:.0f} s the donors hold {[len(lib.slices(d)) for d in donors]} of {lib.status(host)['models'][0]['slices']} slices"


lib.main(script)
