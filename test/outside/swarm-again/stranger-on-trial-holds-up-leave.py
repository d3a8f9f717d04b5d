#!/usr/bin/env python3
"""A stranger that never finishes its trial, and takes a new name every 40 s, keeps an enrolled donor's `leave` waiting for as long as anybody chats.

Promise (D17, D14): leave hands on what it can and deletes its copies; nothing that an uncounted donor leaves undone holds back a counted one.
Cause: endsProbation (internal/tracker/placement/handover.go) takes any donor on probation that has an order for an heir, even one that is not
enrolled and whose order is overdue. The leaver gives up only when it has sent nothing for 90 s, and chats count as sending.
--control leaves the stranger out."""
import itertools, shutil, time
from lib import *
import lib


def scenario():
    subprocess.run(["go", "build", "-C", os.environ.get("KESTREL_SRC", "."), "-o", f"{ROOT}/liar", "./test/checker/liar"], check=True)
    swarm = Swarm(m=generate("m", 4, 20, 1)).start()
    donors = [Node(f"d{i}", swarm.operator.do("enrol", f"d{i}").stdout.strip()).donate("50MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 60, "three copies")
    names = itertools.count()

    def new_stranger():
        stranger = swarm.member(f"stranger{next(names)}")
        env = dict(ENV, KESTREL_DATA=stranger.dir, KESTREL_JOIN=swarm.invite, KESTREL_LISTEN=stranger.listen[1])
        if not CONTROL:
            lib._children.append(subprocess.Popen([f"{ROOT}/liar", "-misbehaviour", "stall", "-disk", "20000000"], env=env, stderr=subprocess.DEVNULL))
        return time.time()
    renewed = new_stranger()
    time.sleep(3)
    user, leave, began = swarm.member("user"), donors[0].spawn("leave"), time.time()
    while leave.poll() is None and time.time() - began < 170:
        if time.time() - renewed > 40:
            renewed = new_stranger()
        shutil.rmtree(user.dir)
        user.do("pull", "m", "--all", check=False, timeout=60)
        time.sleep(5)
    say(swarm.brief(), "; newcomers", swarm.status().get("newcomers"))
    return leave.poll() is None, f"after {time.time() - began:.0f} s, leave " + ("was still waiting, with no donor that could take a copy" if leave.poll() is None else f"had exited {leave.returncode}")


main(scenario)
