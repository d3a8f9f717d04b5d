#!/usr/bin/env python3
"""`leave` does not end while the only donor that could take its slices has a frozen disk, although two others have every slice.

Promise (D17): leave deletes the donated slices that have another copy.
Cause: the tracker waited with no limit for any counted donor that had room, and the leaver waited while it sent anything.
A chatter keeps the leaver sending. --control does not freeze the disk."""
import time
import lib
from lib import *


def scenario():
    swarm = Swarm(m=generate("m", 4, 25, 1)).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    heir = swarm.member("heir", ip="127.9.9.1")
    subprocess.run(f"truncate -s 2G {ROOT}/img && mkfs.ext4 -q {ROOT}/img && mount -o loop {ROOT}/img {heir.dir}", shell=True, check=True)
    lib._mounts.append(heir.dir)
    heir.do("config", "disk", "100kB")
    heir.donate(None)
    need(lambda: swarm.status()["donors"] == 4 and not swarm.status().get("newcomers"), 90, "the heir to count")
    over = threading.Event()

    def pull():
        chatter = swarm.member("chatter")
        while not over.wait(5):
            chatter.do("pull", "m", "--all", check=False)
            chatter.do("rm", "m", check=False)
    threading.Thread(target=pull, daemon=True).start()
    heir.do("config", "max-download", "100kbit")
    heir.do("config", "disk", "50MB")
    names, began = donors[0].slices(), time.time()
    try:
        if CONTROL:
            heir.do("config", "--unset", "max-download")
        else:
            subprocess.run(["fsfreeze", "-f", heir.dir], check=True)
        leave = donors[0].spawn("leave")
        ended = wait(lambda: leave.poll() is not None, 400)
        say(swarm.brief(), histogram(donors + [heir], names))
    finally:
        over.set()
        subprocess.run(["fsfreeze", "-u", heir.dir], capture_output=True)
    return not ended or leave.returncode, f"after {time.time() - began:.0f} s, leave " + (f"exited {leave.returncode}" if ended else "had not ended")


main(scenario)
