#!/usr/bin/env python3
"""Connections fill their windows with one-byte frames behind a gap. This measures what that costs a donor and the seed."""
import time
from lib import CONTROL, Attacker, Host, Node, generate, main

FRAME = 1001 if CONTROL else 1


def test():
    attacker = Attacker("tiny-quic-frames")
    op = Host(generate("m", 4, 16)).host("--new-swarm")
    donor = Node("donor", op.invite).donate("10MB")
    time.sleep(2)
    results, shows = [], False
    for name, node, port, count, window in (("donor", donor, donor.port, 4, 2 << 20), ("seed", op, op.port + 1, 100, 32 << 10)):
        before = node.megabytes()
        made, sent = attacker.attack(op.invite, port, count, window, FRAME)
        after = node.megabytes()
        attacker.kill()
        shows |= after is None or after - before > 10 * count * window / 1e6 + 60
        results.append(f"{name}: {made} of {count} connections, with {count * window / 1e6:.1f} MB of windows, sent {sent / 1e6:.0f} MB, and " + ("it died" if after is None else f"it grew by {after - before:.0f} MB"))
    return shows, "; ".join(results)


main(test)
