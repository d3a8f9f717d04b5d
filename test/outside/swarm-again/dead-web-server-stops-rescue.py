#!/usr/bin/env python3
"""While the first tracker is cut off from the seed, a new model gets no copy, if another model's web server is down.

Promise (D20, E2): any one tracker keeps a swarm going, and beside an honest tracker another cannot stop placement.
Cause: rescueNew (internal/tracker/placement/rescue.go) takes the leader to be at work if any donor has its order for any slice with no
copy, however overdue. The leader always has such an order open for a web server that is failing, so the second tracker never steps in.
The script needs root, and makes a network namespace of its own. --control leaves out the model on the web server."""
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
    if not CONTROL:
        server = dict(gone=False)
        swarm.publish("web", web_server(generate("web", 2, 10, 3), server))
        server["gone"] = True
    second = swarm.member("second-tracker")
    second.start("tracker", "--new-swarm", *second.listen)
    swarm.operator.do("trackers", "--add", f"{second.id}@127.0.0.1:{second.port}")
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(4)]
    need(lambda: swarm.least("old") >= 3 and swarm.status()["donors"] == 4, 60, "three copies")
    time.sleep(5)
    before = set().union(*(d.slices() for d in donors))
    # The seed and the operator's commands are at 127.0.0.1, and the donors are not.
    whom = ("ip saddr 127.0.0.1", "ip daddr 127.0.0.1")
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
