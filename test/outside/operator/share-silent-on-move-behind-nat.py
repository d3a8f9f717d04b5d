#!/usr/bin/env python3
"""When the provider moves a home behind its own NAT, `share` never says that the address has changed. --control moves it to another public address."""
from upnp import *


def scenario():
    router, op = Router(), Node("operator")
    share(op, generate("m", 2, 8), "--no-profile")
    router.public = "203.0.113.99" if CONTROL else "100.64.3.4"
    told = wait(lambda: "has changed" in op.log() or router.public in op.log(), 330)
    return not told, f"the router's address became {router.public}, and share {'said so' if told else 'said nothing in 330 s'}"


main(scenario)
