#!/usr/bin/env python3
"""A hundred connections each retire 12,000 QUIC connection ids. This measures what that costs the seed."""
import time
from lib import CONTROL, Attacker, Host, SetUp, generate, main

CONNECTIONS, IDS = 100, 0 if CONTROL else 12000


def test():
    attacker = Attacker("retired-connection-ids")
    op = Host(generate("m", 4, 16)).host("--new-swarm")
    time.sleep(2)
    before = op.megabytes()
    made, sent = attacker.attack(op.invite, op.port + 1, CONNECTIONS, IDS)
    if not made:
        raise SetUp("the attacker failed: " + attacker.log()[-300:])
    time.sleep(5)
    peak = op.megabytes("VmHWM")
    if peak is None:
        return True, "the seed died"
    return peak - before > CONNECTIONS / 4 + 50, f"{made} connections from one address sent {sent / 1e6:.1f} MB, and the seed grew by {peak - before:.0f} MB"


main(test)
