#!/usr/bin/env python3
"""A turn on a replaced version fails, although three donors that the chatter is connected to have every slice of it.

The chatter had the version while the donors fetched it, and its cache has since given the room to the new one. The tracker names those
donors only as peers to try. With --restart it is restarted, and with --replaced it sees four more versions retired, so that it names none.
Promise (B7, A11): a replaced version is fetched from the donors that still have it, and a restart costs only time.
Cause: a donor never announces a slice that it believes the neighbour to hold (gossip.tell, internal/peer/schedule/gossip.go), and nobody
tells it that the neighbour has lost that slice (gossip.retract). For a listed model the tracker's answer hides that.
--control restarts the chatter before the turn, so that the donors forget what it had."""
from lib import *


def scenario():
    old, new = generate("old", 3, 30, 1, "--dense", "40kB"), generate("new", 3, 30, 2, "--dense", "40kB")
    size = os.path.getsize(old)
    swarm = Swarm(m=old).start()
    chatter = swarm.member("chatter", ip="127.19.9.1")
    serve = lambda: chatter.start("serve", "--cache", str(int(size * 1.2)), "--no-fill", "--no-idle-fetch", *chatter.listen)
    serve()
    chatter.do("pull", "m", "--all")
    version = json.loads(chatter.do("list", "--json").stdout)["models"][0]["version"]
    turn = lambda: chatter.do("run", f"m@{version}", "a prompt", "--max-tokens", "50", check=False, timeout=200)
    right = Node("reference").do("run", "--file", old, "a prompt", "--max-tokens", "50").stdout
    donors = [swarm.member(f"d{i}", ip=f"127.19.{i + 1}.1") for i in range(3)]
    for d in donors:
        d.donate(size * 10)
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    names = donors[0].slices()

    swarm.publish("m", new)
    time.sleep(5)
    need(lambda: swarm.least("m") >= 3, 60, "three copies of the new version")
    chatter.do("pull", "m", "--all")
    if "--replaced" in sys.argv:
        for i in range(5):
            swarm.publish("tiny", generate(f"tiny{i}", 1, 2, i + 5, "--dense", "10kB"))
            time.sleep(2)
    elif "--restart" in sys.argv:
        swarm.tracker.stop()
        swarm.tracker.start("tracker", *swarm.tracker.listen)
    need(lambda: swarm.status()["ready"] and swarm.least("m") >= 3, 90, "the tracker")
    if CONTROL:
        chatter.stop()
        serve()
    began, done = time.time(), turn()
    said = done.stderr.strip().splitlines()[-1:]
    return done.stdout != right or done.returncode, f"the turn took {time.time() - began:.0f} s, exit {done.returncode}, {said}; old slices by copies {histogram(donors, names)}"


main(scenario)
