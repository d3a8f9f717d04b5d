#!/usr/bin/env python3
"""While the first tracker is cut off from the seed, a new model gets no copy at all, although a second tracker reaches everybody.

Promise (D20, E2): beside an honest tracker, even a lying one cannot stop repair or placement; any one tracker keeps a swarm going.
Cause: donors follow the first tracker, which sees no source. The second steps in only for a slice that has lost a copy or that some
volunteer holds (neglected in internal/tracker/placement/rescue.go), so never for a slice that only the seed has.
The script needs root, and makes a network namespace of its own. --control cuts the first tracker off from everybody, and not just from the seed."""
import ctypes, time
from lib import *


def sh(line, text=None):
    if subprocess.run(line.split(), input=text, text=True).returncode:
        raise SetUp(line)


def scenario():
    if ctypes.CDLL(None).unshare(0x40000000):
        raise SetUp("cannot make a network namespace")
    sh("ip link set lo up")
    swarm = Swarm(old=generate("old", 2, 10, 1)).start()
    second = swarm.member("second-tracker")
    second.start("tracker", "--new-swarm", *second.listen)
    swarm.operator.do("trackers", "--add", f"{second.id}@127.0.0.1:{second.port}")
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(4)]
    need(lambda: swarm.least("old") >= 3 and swarm.status()["donors"] == 4, 60, "three copies")
    time.sleep(5)
    before = set().union(*(d.slices() for d in donors))
    # The seed and the operator's commands are at 127.0.0.1, and the donors are not.
    whom = ("", "") if CONTROL else ("ip saddr 127.0.0.1", "ip daddr 127.0.0.1")
    port = swarm.tracker.port
    sh("nft -f -", f"table ip t {{\nchain i {{\ntype filter hook input priority 0;\n{whom[0]} th dport {port} drop\n{whom[1]} th sport {port} drop\n}}\n}}")
    time.sleep(20)
    swarm.publish("new", generate("new", 2, 10, 2))
    began = time.time()
    placed = wait(lambda: swarm.least("new") >= 3, 100, 1)
    say("the second tracker says:", swarm.brief())
    copied = len(set().union(*(d.slices() for d in donors)) - before)
    return not placed, f"{time.time() - began:.0f} s after the new model was published, {copied} of its {swarm.model('new')['slices']} slices were on a donor"


main(scenario)
