#!/usr/bin/env python3
"""A donor with a very low `max-connections` counts as a copy, and yet refuses every peer, since its trackers' sessions fill the limit.

Promise (D3, E4, H6): when `status` shows three copies the model survives the seed, and a tracker is let in *beyond* the limit.
Cause: Host.newConn (internal/network/conn.go) counts sessions with trackers in h.conns, and isFull (serve.go) then finds no idle neighbour to close.
Audits are exempt, so the donor goes on counting. With --chat the limit is 3, which the owner's first chat halves. --control sets the limit to 10."""
from lib import *

CHAT = "--chat" in sys.argv


def scenario():
    swarm = Swarm(m=generate("m", 3, 30, 1, "--dense", "40kB")).start("--unpaced")
    limit = 10 if CONTROL else 3 if CHAT else 1
    donors = [swarm.member(f"d{i}").donate("20MB", "--max-connections", str(limit)) for i in range(3)]
    need(lambda: swarm.least("m") == 3, 90, "three copies")
    for d in donors * CHAT:
        d.do("run", "m", "hi", "--max-tokens", "1")
        d.do("rm", "m", check=False)
    swarm.seed.kill()
    time.sleep(10)
    turn = swarm.member("chatter").do("run", "m", "hello", "--max-tokens", "20", check=False)
    return turn.returncode, f"with a limit of {limit}: {swarm.brief()}; the turn: exit {turn.returncode} {turn.stderr.strip()[-150:] * bool(turn.returncode)}"


main(scenario)
