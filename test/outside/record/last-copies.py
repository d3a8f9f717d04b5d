"""last-copies.py SEED SECONDS [--enrolled]: only donors have a listed and a replaced version, and they keep giving up their disks amid faults.

Nobody gives --force, so every slice must be on a disk at the end (A13, D23), and the listed ones on three (A6)."""
import collections
import contextlib
import os
import random
import signal
import sys
import time
import kit
from kit import net

SEED, SECONDS, ENROLLED = int(sys.argv[1]), int(sys.argv[2]), "--enrolled" in sys.argv


def script(world, _):
    files = [net.synthetic(world, f"m{i}", f"--layers 4 --experts 25 --seed {SEED + i}") for i in (0, 1)]
    host, member = net.small_swarm(world)
    eye, donors, done = member("eye"), [], collections.Counter()
    for i in range(6):
        d = member(f"d{i}", nat=[None, None, "cone"][i % 3], mbit=20)
        d.invite = host.do("enrol", d.name, check=True).stdout.strip() if ENROLLED else d.invite
        kit.delay(world, d, [5, 30, 70][i // 2], 2)
        d.disk = net.Disk(world, d.dir + ".disk")
        d.dir = d.disk.folder + "/data"
        d.do("config", "disk", "10MB", check=True), d.start("donate"), d.disk.sync(), donors.append(d)
    def copies():
        return collections.Counter(s for d in donors for s in net.slices(d))
    versions, parts = [], []
    for path in files:
        versions.append(kit.publish(host, path, "m"))
        time.sleep(5)
        net.wait_for("three copies", lambda: net.least_copies(eye) >= 3, 150)
        parts.append(set(copies()) - set().union(*parts))
        eye.do("run", versions[-1], "hi", "--max-tokens", 1, "--no-fill", check=True)  # A machine knows a replaced version only if it has used it.
    shas = [kit.sha(p) for p in files]
    host.stop(signal.SIGTERM), [os.remove(p) for p in files], host.start("host")
    net.wait_for("the tracker", lambda: net.status(eye)["ready"])
    end = time.time() + SECONDS
    def owner(d):
        rng = random.Random(f"{SEED}{d.name}")
        while time.time() < end:
            time.sleep(6 - time.time() % 6 + rng.choice([0, 0, 0.1, 0.5]))  # Owners tend to act together.
            what, blow, children = rng.choice(["leave", "leave", "shrink", "shrink", "headroom", "stay"]), rng.choice(["none", "kill", "power", "power", "freeze", "cut"]), []
            done[what] += 1
            done[blow] += 1
            filler = what == "headroom" and kit.fill(d.disk, 990_000_000)
            args = dict(leave=["leave"], shrink=["config", "disk", rng.choice(["100kB", "1MB", "2MB"])]).get(what, ["version"])
            had, asked = net.slices(d), kit.background(d.do, *args, started=children.append)
            def send(which):
                for child in children + [d.process]:  # noqa: B023
                    with contextlib.suppress(OSError):
                        child.poll() is None and os.killpg(child.pid, which)
            time.sleep(rng.choice([0.3, 0.7, 1.2, 2, 4, 8]))
            if blow == "freeze":
                send(signal.SIGSTOP), time.sleep(rng.choice([3, 12, 25, 35])), send(signal.SIGCONT)
            elif blow == "cut":
                world.filter(add=(rules := [(d, None), (None, d)])), time.sleep(rng.choice([3, 12])), world.filter(remove=rules)
            if blow == "power":
                send(signal.SIGSTOP), d.disk.lose_power()
            elif blow != "kill":
                time.sleep(rng.choice([2, 9]))
            send(signal.SIGKILL), d.process.wait()
            if "panic:" in (said := asked().stderr):
                return said
            blow == "power" and d.disk.remount()
            done["slices deleted"] += len(had - net.slices(d))
            with contextlib.suppress(OSError):
                filler and os.remove(filler)
            if what == "leave":
                d.start("donate", "--disk", "10MB"), d.stop()
            d.do("config", "disk", "10MB", check=True)
            if not d.start("donate"):
                return open(d.log).read()[-500:]
            time.sleep(rng.choice([0, 5, 12]))
        return "ok"
    owners = [kit.background(owner, d) for d in donors]
    while time.time() < end:
        time.sleep(10)
        now = copies()
        kit.say([sorted(collections.Counter(now[s] for s in part).items()) for part in parts])
    ends = [o() for o in owners]
    if None in ends:
        raise kit.SetUp("an owner's thread failed")
    began = time.time()
    with contextlib.suppress(kit.SetUp):
        net.wait_for("three copies", lambda: net.least_copies(eye) >= 3, 120)
    took, now = time.time() - began, copies()
    lost, least = [sum(not now[s] for s in part) for part in parts], min(now[s] for s in parts[1])
    exports = [eye.do("export", v, f"{world.dir}/{v}") for v in versions]
    right = [e.stderr[-300:] if e.returncode else kit.sha(f"{world.dir}/{v}") == sha for e, v, sha in zip(exports, versions, shas, strict=True)]
    panics = [d.name for d in donors if "\npanic:" in open(d.log).read()]
    took < 120 or print(eye.do("status").stdout)
    return (any(lost) or least < 3 or took > 120 or right != [True] * 2 or panics or set(ends) != {"ok"},
            f"{dict(done)}; lost {lost}; {least} copies after {took:.0f} s; exports {right}; panics {panics}; {set(ends)}")


kit.main(script)
