"""One of three enrolled witnesses has `max-upload 100kbit`. The others and the seed have every slice, so a fourth donor must meet a
lowered `disk` in seconds, or with `--leave` be gone. The control caps nobody."""
import sys
import time
import kit
from kit import net


def script(world, control):
    host, member = net.small_swarm(world, m=net.synthetic(world, "m", "--layers 12 --experts 100"))
    shrinker, capped, *_ = donors = [member(f"d{i}") for i in range(4)]
    for donor in donors:
        donor.invite = host.do("enrol", donor.name, check=True).stdout.strip()
        donor.start("donate", "--disk", "60MB", "--mirror")
    net.wait_for("the copies", lambda: all(len(net.slices(donor)) >= 1210 for donor in donors))
    if not control:
        capped.do("config", "max-upload", "100kbit", check=True)
    time.sleep(5)
    began = time.time()
    kit.background(shrinker.do, *(["leave"] if "--leave" in sys.argv else ["config", "disk", "2MB"]))
    while (kept := len(net.slices(shrinker))) > 100 and time.time() - began < 20:
        time.sleep(0.2)
    return kept > 100, f"after {time.time() - began:.1f} s the donor has {kept} slices"


kit.main(script)
