#!/usr/bin/env python3
"""While the second tracker is healthy and reaches everybody, a first tracker that cannot repair must not stop repair. Needs root.

The first tracker, with the seed, is cut off from the holders but not from the donor that has room. With --liar (needs Go) it reaches everybody and gives no orders."""
import sys, time
import lib


def script(world, control):
    host, member = lib.small_swarm(world, m=lib.synthetic(world, "m", "--layers 2 --experts 8"))
    lying = "--liar" in sys.argv
    first = lib.add_tracker(world, host, "first", liar=lying)
    second = lib.add_tracker(world, host, "second")
    time.sleep(3)
    own = next(t["id"] for t in lib.json.loads(host.do("trackers", "--json", check=True).stdout)["trackers"] if t["id"] not in (first.id, second.id))
    host.do("trackers", "--remove", own, check=True)
    time.sleep(3)
    donors = [member(f"d{i}") for i in range(4)]
    invite = host.do("invite", check=True).stdout.strip()
    for d in donors:
        d.invite = invite
        d.start("donate", "--disk", "100MB")
    lib.wait_for("four copies", lambda: lib.least_copies(host) >= 4)
    host.stop()  # The seed is gone, as it may be once donors hold everything.
    total, holders, spare = len(lib.slices(donors[0])), donors[:2], donors[3]
    if control:
        first.stop()
    elif lying:
        first.tell("no-orders")
    else:
        world.filter(add=[rule for d in holders for rule in ((d, first), (first, d))])
    time.sleep(15)
    donors[2].stop()
    spare.stop()
    for name in lib.slices(spare):
        lib.os.remove(f"{spare.dir}/donor/slices/{name}")
    time.sleep(12)
    spare.start()
    began = time.time()
    while len(lib.slices(spare)) < total and time.time() - began < 100:
        time.sleep(1)
    got = len(lib.slices(spare))
    return got < total, f"{time.time() - began:.0f} s after the third copy was lost, the donor with room has {got} of {total} slices; the second tracker's /healthz gives {second.get('/healthz')[0]}"


lib.main(script)
