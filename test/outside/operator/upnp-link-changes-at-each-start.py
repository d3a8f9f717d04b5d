#!/usr/bin/env python3
"""If another machine at home has the port on the router, each start of `share` draws a new port, and the friends' link dies. --control leaves the port free."""
from upnp import *


def scenario():
    router, op = Router(), Node("operator")
    if not CONTROL:
        router.table["TCP", op.port] = ("192.168.77.9", float("inf"))
    first = share(op, generate("m", 2, 8), "--no-profile")
    if not first.startswith(PUBLIC):
        raise SetUp(f"share did not find the router: {first}")
    op.stop()
    second = share(op)
    return first != second, f"the link had {first}, and after a restart has {second}"


main(scenario)
