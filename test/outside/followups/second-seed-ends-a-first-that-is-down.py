"""A second seed starts, with its own key and address, in a copy of the operator's folder, while the first seed is down for a moment.
The first must stay listed. --control keeps the first seed up."""
import shutil
import time
from kits.chatter import small
from lib import CONTROL, Node, Swarm, main, need, wait


def scenario():
    swarm = Swarm(m=small("m", 1)).start()
    op, first, second = swarm.operator, swarm.seed.id, Node("second")
    need(lambda: op.catalogue("tracker"), 30, "the tracker to save the catalogue")
    time.sleep(2)
    for folder in ("operator", "tracker"):
        shutil.copytree(f"{op.dir}/{folder}", f"{second.dir}/{folder}", ignore=shutil.ignore_patterns("*.sock", "*.tmp"))
    if not CONTROL:
        swarm.seed.stop()
    second.start("seed", *second.listen, "--advertise", f"127.0.0.1:{second.port}")
    need(lambda: second.id in op.catalogue("tracker")["seeds"], 70, "the second seed to be listed")
    dropped = wait(lambda: first not in op.catalogue("tracker")["seeds"], 2)
    return dropped, f"the first seed is {'no longer' if dropped else 'still'} listed"


main(scenario)
