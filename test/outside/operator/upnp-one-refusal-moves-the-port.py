#!/usr/bin/env python3
"""One renewal that the router fails moves `share` to a random port for as long as it runs. --control fails none."""
from upnp import *


def scenario():
    router, op = Router(), Node("operator")
    address = share(op, generate("m", 2, 8), "--no-profile")
    if address != f"{PUBLIC}:{op.port}":
        raise SetUp(f"share did not find the router: {address}")
    key = ("TCP", op.port)
    granted = router.table[key]
    router.failing, router.failures = key, int(not CONTROL)
    renewed = wait(lambda: router.table.get(key, granted) != granted, 125)
    return not renewed, f"the link's port is {'' if router.forwards(*key) else 'no longer '}forwarded; the router forwards {sorted(p for t, p in router.table if t == 'TCP' and router.forwards(t, p))}"


main(scenario)
