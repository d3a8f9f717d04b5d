#!/usr/bin/env python3
"""A chatter on a fast link opens a model that twelve donors hold. The seed is down, and each donor's uplink is slow.

Together they can send twelve times as much as one. The chat must still be going after 100 s, with at least 40% of what
the uplinks could have carried. With --control each uplink has 1 Mbit/s, and the test lasts 20 s.
With --sudden the donors are not restarted after their uplinks become slow. KBIT and DONORS set other numbers."""
from lib import *

KBIT, SECONDS = (1000, 20) if CONTROL else (int(os.environ.get("KBIT", 160)), 100)
SUDDEN = "--sudden" in sys.argv


def test():
    net, count = Internet(), int(os.environ.get("DONORS", 12))
    file = generate("--layers", "1", "--experts", "2", "--top-k", "1", "--slice", "1MB", "--dense", "21MB")
    swarm = Swarm(net.host(), file)
    tracker, seed = swarm.tracker(), swarm.seed()
    donors = [swarm.member(net.host()).start("donate", "--disk", "200MB") for _ in range(count)]
    need(until(lambda: least_copies(tracker) >= count, 150), "the donors made too few copies")
    seed.stop()
    for donor in donors:
        donor.space.shape(up=f"{KBIT}kbit", queue="300ms")
        if not SUDDEN:
            donor.stop()
            donor.start("donate", "--disk", "200MB")
    if not SUDDEN:
        time.sleep(5)
        need(until(lambda: least_copies(tracker) >= count, 60), "the donors did not come back")
    chatter = swarm.member(net.host()).start("serve")
    code, _, error, took = chatter.command("run", "m", "hello", "--max-tokens", "1", timeout=SECONDS)
    got, possible = chatter.metric("kestrel_received_bytes_total") / 1e6, count * KBIT * took / 8e3
    end = "is still going" if code is None else f"ended with status {code} ({error})"
    return not code and got > possible * 0.4, f"after {took:.0f} s the chat {end}, and has {got:.1f} MB of a possible {possible:.1f} MB"


main(test)
