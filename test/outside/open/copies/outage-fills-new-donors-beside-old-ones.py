"""Ten donors that nobody has enrolled are at rest, with half of each disk free. Three still run 56a64e4b. The operator's machine is down
for 200 s, and no donor dies. D6 keeps spare copies to half of each disk, so a second model that fitted before must still get its three
copies. In the control all ten are upgraded."""
import os
import time
from lib import CONTROL, Swarm, generate, histogram, main, need, say, wait
from kit import held, size

DISK = 2_500_000


def scenario():
    swarm = Swarm(m=generate("m", 8, 50, 1, "--slice", "10kB", "--dense", "20kB")).start()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(10)]
    for old in donors[:0 if CONTROL else 3]:
        old.command[0] = os.environ["KESTREL_56A64E4B"]
    for d in donors:
        d.donate(DISK)
    need(lambda: swarm.least("m") >= 3 and (s := swarm.status())["at_rest"] and s["donors"] == 10, 90, "the swarm to be at rest")
    names = held(donors)
    def shares():
        return [100 * size(d.slices()) // DISK for d in donors]
    before = shares()
    say(histogram(donors, names), before)
    swarm.tracker.kill(), swarm.seed.kill()
    time.sleep(200)
    swarm.tracker.start("tracker", *swarm.tracker.listen)
    swarm.start_seed()
    need(lambda: swarm.status()["ready"], 60, "the tracker to catch up")
    after = shares()
    say(histogram(donors, names), after)
    swarm.publish("second", generate("second", 7, 46, 2, "--slice", "10kB", "--dense", "20kB"))
    placed = wait(lambda: swarm.least("second") >= 3, 25)
    say(swarm.brief())
    overfilled = any(now > max(was, 50) + 1 for was, now in zip(before, after, strict=False))
    return overfilled, (f"with no donor lost, the disks went from {before}% to {after}%, and a second model "
                        + ("got three copies" if placed else f"has {swarm.model('second')['at_risk']} slices short of three copies"))


main(scenario)
