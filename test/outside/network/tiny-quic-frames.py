#!/usr/bin/env python3
"""Connections fill their windows with one-byte frames behind a gap. This measures what that costs a donor and the seed."""
import time
import seclib as lib
from seclib import Node, need, rss

FRAME = 1001 if lib.CONTROL else 1


def test(attacker):
    op = lib.swarm()
    invite = op.do("invite").strip()
    op.start("host", "--new-swarm")
    donor = Node("donor", invite)
    donor.start("donate", "--disk", "10MB", "--listen", donor.addr)
    time.sleep(2)
    results, shows = [], False
    for name, node, addr, count, window in (("donor", donor, donor.addr, 4, 2 << 20), ("seed", op, op.seed, 100, 32 << 10)):
        before = rss(node.process)
        p = lib.spawn(attacker, "127.9.1.1", addr, str(count), str(window), str(FRAME), log=f"{lib.TMP}/attacker.log")
        line = p.stdout.readline().split()
        need(line, "the attacker failed: " + open(f"{lib.TMP}/attacker.log").read()[-300:])
        after = rss(node.process)
        p.kill()
        shows |= after is None or after - before > 10 * count * window / 1e6 + 60
        results.append(f"{name}: {line[0]} of {count} connections, with {count * window / 1e6:.1f} MB of windows, sent {int(line[1]) / 1e6:.0f} MB, and " + ("it died" if after is None else f"it grew by {after - before:.0f} MB"))
    return shows, "; ".join(results)


lib.main(test, "tiny-quic-frames")
