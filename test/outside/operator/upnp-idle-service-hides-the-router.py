#!/usr/bin/env python3
"""A router that lists an unconnected WANIPConnection beside its working WANPPPConnection is taken to be behind another NAT. --control lists only the working one."""
from upnp import *


def scenario():
    router, op = Router(("WANPPPConnection",) if CONTROL else ("WANIPConnection", "WANPPPConnection"), idle=("WANIPConnection",)), Node("operator")
    address = share(op, generate("m", 2, 8), "--no-profile")
    time.sleep(1)
    said = [line for line in op.log().splitlines() if "reached from the Internet" in line]
    return not address.startswith(PUBLIC), f"the link has {address}, and share says {said}"


main(scenario)
