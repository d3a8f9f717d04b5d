"""A donor leaves while the seed is dead, so three donors with `max-upload 200kbit` must prove their copies. Nobody fetches from them.
The control has nobody leave."""
import json
import subprocess
import time
import kit
from kit import net


def script(world, control):
    host, member = net.small_swarm(world, m=net.synthetic(world, "m", "--layers 12 --experts 100"))
    leaver, *witnesses = donors = [member(f"d{i}") for i in range(4)]
    for donor in donors:
        donor.invite = host.do("enrol", donor.name, check=True).stdout.strip()
        donor.start("donate", "--disk", "60MB", "--mirror")
    net.wait_for("the copies", lambda: all(len(net.slices(donor)) >= 1210 for donor in donors))
    time.sleep(5)
    host.stop()
    host.start("tracker", "--new-swarm")
    for donor in witnesses:
        donor.do("config", "max-upload", "200kbit", check=True)
    time.sleep(10)
    if not control:
        kit.background(leaver.do, "leave")

    def sent(node):
        return json.loads(subprocess.check_output(f"ip -n {node.space} -j -s link show up0".split()))[0]["stats64"]["tx"]["bytes"]
    looks = []
    while len(looks) < 15 or (not control and len(looks) < 150 and net.slices(leaver)):
        looks.append((time.time(), [sent(donor) for donor in witnesses]))
        time.sleep(1)
    peak = max((b - a) * 8e-3 / (end - start) for (start, before), (end, after) in zip(looks, looks[10:], strict=False) for a, b in zip(before, after, strict=True))
    kept = len(net.slices(leaver))
    return peak > 200 * 1.17 or (kept and not control), f"under a cap of 200 kbit/s, a witness sent {peak:.0f} for ten seconds; after {len(looks)} s the leaver has {kept} slices"


kit.main(script)
