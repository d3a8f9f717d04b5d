#!/usr/bin/env python3
"""A donor whose disk takes writes into the cache but never finishes a sync, as a hung device does, goes on offering room, and holds up `leave`.

Promise (tracker.md): a donor offers no room while its disk has let writes hang for 30 s.
Cause: the watch in internal/store/hang.go covers Begin and Put, but not the committer's syncs (syncAndRename and commit).
strace holds up the heir's syncs. --control leaves that out. Needs strace."""
import lib
from lib import *


def scenario():
    model = generate("m", 4, 30, 1, "--dense", "40kB")
    size, swarm = os.path.getsize(model), Swarm(m=model).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(size * 2) for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    heir = swarm.member("heir", ip="127.9.9.1").donate(size // 2)
    need(lambda: (s := swarm.status())["donors"] == 4 and not s.get("newcomers") and s["at_rest"], 90, "the heir to count")
    if not CONTROL:
        calls = "fsync,fdatasync"
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=900s", "-p", str(heir.process.pid)])
        lib._children.insert(0, tracer)
        time.sleep(2)
        if tracer.poll() is not None:
            raise SetUp("strace cannot attach")
    began, leave = time.time(), donors[0].spawn("leave")
    wait(lambda: leave.poll() is not None, 120)
    return leave.poll() is None, f"after {time.time() - began:.0f} s, leave's exit code was {leave.poll()}; {swarm.brief()}"


main(scenario)
