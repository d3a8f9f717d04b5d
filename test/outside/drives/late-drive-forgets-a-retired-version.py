#!/usr/bin/env python3
"""A donor that starts once before its drive is mounted deletes its manifest of a replaced version, whose slices are then useless for good.

Promise (A11, A13, B7, D12, D18): a restart costs only time, and donors keep a replaced version for a week, from which a conversation can fetch it.
Cause: StartDonor (internal/node/donor.go) has forgetRetired delete a retired manifest, its record and its spare as soon as the store's index has
none of its slices. Nobody serves a retired manifest. --control mounts the drive before the donors start.
--running takes the drive away from running donors instead, while the operator changes something else. Needs root."""
from lib import *
import lib


def scenario():
    old, new = generate("old", 3, 30, 1, "--dense", "40kB", "--hot-share", "0.1"), generate("new", 2, 10, 2, "--dense", "40kB")
    swarm = Swarm(m=old).start("--unpaced")
    donors = [swarm.member(f"d{i}") for i in range(2)]

    def mount(d):
        os.makedirs(f"{d.dir}/donor/slices", exist_ok=True)
        subprocess.run(["mount", "--bind", f"{ROOT}/{d.name}-drive", f"{d.dir}/donor/slices"], check=True)

    def unmount(d):
        subprocess.run(["umount", "-l", f"{d.dir}/donor/slices"], check=True)

    for d in donors:
        tmpfs(f"{ROOT}/{d.name}-drive", "100m")
        mount(d)
        lib._mounts.append(f"{d.dir}/donor/slices")
        d.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("m") == 2, 90, "two copies")
    names, chatter = donors[0].slices(), swarm.member("chatter")
    chatter.do("run", "m", "hi", "--max-tokens", "1", "--no-fill", "--no-idle-fetch")
    version = json.loads(chatter.do("list", "--json").stdout)["models"][0]["version"]
    swarm.publish("m", new)
    need(lambda: all(len(d.slices()) > len(names) + 20 for d in donors), 60, "the new version")
    manifests = lambda: [sum(n.endswith(".manifest") for _, _, ns in os.walk(f"{d.dir}/donor") for n in ns) for d in donors]
    before = manifests()
    if "--running" in sys.argv:
        for d in donors * (not CONTROL):
            unmount(d)
        time.sleep(25)
        swarm.operator.do("enrol", "--everyone")
        time.sleep(3)
    else:
        for d in donors:
            d.kill()
            if not CONTROL:
                unmount(d)
            d.donate("20MB", "--headroom", "1MB")
        time.sleep(2)
    for d in donors:
        d.kill()
        if not CONTROL:
            mount(d)
        d.donate("20MB", "--headroom", "1MB")
    need(lambda: swarm.least("m") == 2, 90, "two copies again")
    on_disk, after = histogram(donors, names), manifests()
    turn = chatter.do("run", f"m@{version}", "another prompt", "--max-tokens", "50", "--patience", "20s", check=False)
    left = donors[0].do("leave", "--patience", "10s", check=False, timeout=300)
    return turn.returncode or left.returncode, (f"old slices by copies on disk {on_disk}; manifests {before} -> {after}; the turn: exit {turn.returncode} "
                                                f"{turn.stderr.strip()[-200:] * bool(turn.returncode)}; leave: exit {left.returncode} {left.stderr.strip()[-260:]}")


main(scenario)
