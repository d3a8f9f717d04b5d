#!/usr/bin/env python3
"""Two trusted donors have a model's last two copies, and lower their caps in turn while the first is cut off from one tracker.

Promises (A13, C13, D23): each slice keeps a copy, although that tracker still lists what the first donor has deleted.
The operator trusts both, since with the seed away nothing would otherwise be deleted.
--control cuts nothing. Needs root, unshare and nft."""
import os
import subprocess
import sys
import time

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
from lib import CONTROL, Swarm, copies, generate, main, need, say, wait


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut(ip, port):
    nft(f"""table ip cut {{ chain c {{ type filter hook input priority 0;
        ip saddr {ip} th dport {port} drop
        ip daddr {ip} th sport {port} drop
    }}\n}}""")


def scenario():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    swarm = Swarm()
    model = swarm.publish("m", generate("m", 4, 100))
    swarm.operator.do("enrol", "--everyone")
    swarm.start("--unpaced")
    second = swarm.member("tracker2")
    second.start("tracker", *second.listen, "--new-swarm")
    swarm.operator.do("trackers", "--add", f"{second.id}@127.0.0.1:{second.port}")
    asked_first = [swarm.tracker, second][int(model["manifest"][:16], 16) % 2]
    a, b = donors = [swarm.member(n, ip=f"127.0.0.{2 + i}").donate("50MB") for i, n in enumerate("ab")]
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    names = a.slices()
    for _ in range(3):
        swarm.seed.stop()
        time.sleep(20)
        if not CONTROL:
            cut(a.ip, asked_first.port)
        a.do("config", "disk", f"{model['bytes'] - 80_000}B")
        need(lambda: len(a.slices()) < len(names), 30, "a to delete some slices")
        time.sleep(2.5)
        b.do("config", "disk", "50kB")
        wait(lambda: len(b.slices()) < 20, 20, 0.1)
        nft("flush ruleset")
        say(f"a has {len(a.slices())} slices and b has {len(b.slices())}")
        time.sleep(5)
        if lost := [n for n, k in copies(donors, names).items() if k == 0]:
            return True, f"{len(lost)} of {len(names)} slices are on no disk, with no --force; {swarm.brief()}"
        swarm.start_seed()
        for d in donors:
            d.do("config", "disk", "50MB")
        need(lambda: swarm.least("m") == 2, 90, "two copies again")
    return False, "every slice kept a copy, in three attempts"


main(scenario)
