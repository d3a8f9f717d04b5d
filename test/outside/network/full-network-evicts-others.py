#!/usr/bin/env python3
"""One address that has used up its share of a donor's connections gets more, and has other networks' neighbours hung up on."""
import seclib as lib
from seclib import Node, need


def test(attacker):
    op = lib.swarm()
    invite = op.do("invite").strip()
    op.start("host", "--new-swarm")
    donor = Node("donor", invite)
    donor.start("donate", "--disk", "50MB", "--listen", donor.addr)
    before, after, hostile = map(int, lib.sh(attacker, donor.addr, str(int(not lib.CONTROL))).split())
    need(before == 40, f"only {before} neighbours connected")
    return after < before or hostile > 20, f"one address holds {hostile} connections, and {after} of {before} neighbours from other networks are left"


lib.main(test, "full-network-evicts-others")
