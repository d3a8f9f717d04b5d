#!/usr/bin/env python3
"""A hundred connections each retire 12,000 QUIC connection ids. This measures what that costs the seed."""
import time
import seclib as lib
from seclib import need, rss

CONNECTIONS, IDS = 100, 0 if lib.CONTROL else 12000


def test(attacker):
    op = lib.swarm()
    host = op.start("host", "--new-swarm")
    time.sleep(2)
    before = rss(host)
    p = lib.spawn(attacker, "127.9.1.1", op.seed, str(CONNECTIONS), str(IDS), log=f"{lib.TMP}/attacker.log")
    line = p.stdout.readline().split()
    need(line and int(line[0]), "the attacker failed: " + open(f"{lib.TMP}/attacker.log").read()[-300:])
    time.sleep(5)
    peak = rss(host, "VmHWM")
    if peak is None:
        return True, "the seed died"
    return peak - before > CONNECTIONS / 4 + 50, f"{line[0]} connections from one address sent {int(line[1]) / 1e6:.1f} MB, and the seed grew by {peak - before:.0f} MB"


lib.main(test, "retired-connection-ids")
