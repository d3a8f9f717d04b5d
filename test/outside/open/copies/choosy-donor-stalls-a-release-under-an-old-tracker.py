"""The operator still runs 56a64e4b. Six upgraded donors take any model, and a roomy seventh has `--only a`. The operator replaces b,
whose old copies can make way on the seed's proof, so the new version should get three copies. The control has no seventh donor."""
import os
import time
import lib
from lib import CONTROL, KESTREL, Swarm, generate, main, need, say, wait
from kit import donor

PATIENCE = int(os.environ.get("PATIENCE", 75))


def scenario():
    def model(name, seed, layers):
        return generate(name, layers, 50, seed, "--slice", "10kB", "--dense", "20kB")
    a, b, replacement = model("a", 1, 1), model("b", 2, 16), model("b2", 3, 16)
    lib.KESTREL = os.environ["KESTREL_56A64E4B"]
    swarm = Swarm(a=a, b=b).start()
    lib.KESTREL = KESTREL
    [donor(swarm, i, "6MB") for i in range(6)]
    need(lambda: min(swarm.least("a"), swarm.least("b")) >= 3, 90, "three copies of both")
    if not CONTROL:  # It has been a donor before, so it needs no trial, which this tracker would mostly draw from b.
        choosy = donor(swarm, 6, "100MB")
        need(lambda: (s := swarm.status())["donors"] == 7 and not s["newcomers"], 30, "the seventh donor to count")
        choosy.stop()
        choosy.donate("100MB", "--only", "a")
        need(lambda: swarm.status()["donors"] == 7, 30, "the seventh donor to be back")
    swarm.publish("b", replacement)
    began = time.time()
    need(lambda: swarm.least("b") < 3, 20, "the tracker to hear of the replacement")
    if wait(lambda: swarm.least("b") >= 3, PATIENCE, 1):
        return False, f"the new version had three copies after {time.time() - began:.0f} s"
    say(swarm.brief())
    return True, f"after {PATIENCE} s the new version's slices by copies are {swarm.model('b')['by_copies']}, and by cause {swarm.model('b')['by_cause']}"


main(scenario)
