#!/usr/bin/env python3
"""Donors that an earlier program (OLD) has filled are moved about and started with KESTREL. Each must count, fill, and be a witness."""
from lib import *
import lib
from concurrent.futures import ThreadPoolExecutor
OLD = os.environ.get("OLD", KESTREL)
sh = lambda c: subprocess.run(c, shell=True, check=True)

def scenario():
    swarm = Swarm(first=generate("first", 1, 8, 1, "--dense", "21kB")).start("--unpaced")
    kinds = "plain copied tar link link-samefs link-home mounted deref onto-drive remounted newdrive back".split()
    kinds = kinds[int(os.environ["HALF"])::2]
    ds = {}
    for k in kinds:
        if k == "link-home": tmpfs(f"{ROOT}/{k}", "100m")
        d = ds[k] = swarm.member(k); os.makedirs(f"{d.dir}/donor")
        drive = f"{ROOT}/{k}-drive"
        if k == "mounted": tmpfs(f"{d.dir}/donor/slices", "100m")
        elif k not in ("plain", "copied", "tar"):
            if k != "link-samefs": tmpfs(drive, "100m")
            os.makedirs(f"{drive}/s"); os.symlink(f"{drive}/s", f"{d.dir}/donor/slices")
        d.command[0] = KESTREL if k == "back" else OLD
        d.donate("20MB", "--headroom", "1MB")
    wait(lambda: all(len(d.slices()) >= 9 for d in ds.values()), 25)
    say({k: len(d.slices()) for k, d in ds.items()})
    for d in ds.values(): d.kill()
    for k, d in ds.items():
        drive = f"{ROOT}/{k}-drive"
        if k == "copied": sh(f"cp -r {d.dir} {d.dir}.2; rm -r {d.dir}; mv {d.dir}.2 {d.dir}")
        if k == "tar": sh(f"cd {ROOT}; tar cf t.tar {k}; rm -r {k}; tar xf t.tar")
        if k == "deref": sh(f"cp -aL {d.dir} {d.dir}.2; rm -r {d.dir}; mv {d.dir}.2 {d.dir}")
        if k == "onto-drive": sh(f"mv {d.dir} {drive}/data; ln -s {drive}/data {d.dir}")
        if k == "remounted": sh(f"mkdir {drive}2; mount --bind {drive} {drive}2; umount {drive}; ln -sfn {drive}2/s {d.dir}/donor/slices"); lib._mounts.append(drive + "2")
        if k == "newdrive": tmpfs(drive + "2", "100m"); sh(f"cp -a {drive}/s {drive}2/; umount {drive}; ln -sfn {drive}2/s {d.dir}/donor/slices")
        d.command[0] = OLD if k == "back" else KESTREL
        try: d.donate("20MB", "--headroom", "1MB")
        except SetUp as e: say(k, e)
    before = {k: d.slices() for k, d in ds.items()}
    swarm.publish("m", generate("m", 1, 12, 2, "--dense", "40kB"))
    wait(lambda: all(len(d.slices()) >= 22 for d in ds.values()), 30)
    say(swarm.brief())
    bad = []
    for k, d in ds.items():
        say(k, len(before[k]), "->", len(d.slices()), "lost", len(before[k] - d.slices()), "healthz", d.process.poll() or d.healthz(), [l[:200] for l in d.log().splitlines() if "WARN" in l or "ERR" in l][:2])
        if d.slices() <= before[k]: bad.append(k); print(d.do("status", check=False).stdout)
    return bad, str(bad)
main(scenario)
