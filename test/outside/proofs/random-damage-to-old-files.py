"""random-damage-to-old-files.py SEED: two donors have a model's versions, which share slices. The seed has proved some from their files, and those files are then damaged at random.

The donors then leave or shrink, and at last one is forced down to a cap that has room for what only it has. Every slice must still be in a file or on a donor (A13, C13, D23)."""
import glob
import os
import random
import shutil
import sys
import time
import lib
from lib import ROOT, Swarm, generate, last, need, say
from storm.lib import altered, slices_of

SEED = int((sys.argv[1:] or [1])[0])


def scenario():
    rng = random.Random(SEED)
    paths = [generate("v0", 4, 60, 1), altered(f"{ROOT}/v0.gguf", f"{ROOT}/v1.gguf", 0.4, 0.9), generate("v2", 4, 60, 2)]
    swarm = Swarm().start("--unpaced")
    donors, manifests = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("50MB") for i in range(2)], {}
    for path in paths:
        manifest = swarm.publish("m", path)["manifest"]
        manifests[path] = shutil.copy(glob.glob(f"{swarm.operator.dir}/operator/models/{manifest}.manifest")[0], path + ".manifest")
        need(lambda: all({s[0] for s in slices_of(manifests[path], path)} <= held(d) for d in donors), 90, "two copies")  # noqa: B023
    sound = {path: slices_of(manifests[path], path) for path in paths}
    size = {s[0]: s[1] for slices in sound.values() for s in slices}
    time.sleep(12)  # The seed looks at its files every 10 s.
    if rng.random() < 0.7:  # The seed now remembers the hashes of what it has proved.
        donors[1].do("config", "disk", "3MB", check=False), time.sleep(5)
    else:
        donors[1].do("leave", check=False)
    donors[1].kill()
    for path in paths * (not lib.CONTROL):
        way, was, data = rng.choice(["none", "bytes", "bytes", "swap", "other", "cut", "gone"]), os.stat(path), bytearray(open(path, "rb").read())
        for _ in range(40):
            data[rng.randrange(len(data) // 3, len(data))] ^= 1
        if way in ("bytes", "other"):
            open(path, "r+b").write(data if way == "bytes" else open(generate("other", 4, 60, 9), "rb").read())
        elif way == "swap":
            open(path + ".new", "wb").write(data), os.rename(path + ".new", path)
        elif way == "cut":
            os.truncate(path, len(data) * 2 // 3)
        way == "gone" and os.remove(path)
        way == "gone" or os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
        say(os.path.basename(path), way)

    def in_files():
        found = set()
        for path in filter(os.path.exists, paths):
            open(padded := f"{ROOT}/padded", "wb").write(open(path, "rb").read().ljust(sum(s[1] for s in sound[path]), b"\0"))
            found |= {now[0] for now, before in zip(slices_of(manifests[path], padded), sound[path], strict=True) if now == before}
        return found
    donor = donors[0]
    only = held(donor) - in_files()
    time.sleep(rng.choice([0, 0, 12]))
    steps = [rng.choice([("leave",), ("config", "disk", "100kB"), ("config", "disk", "9MB")]), ("config", "disk", str(sum(size[h] for h in only) + 600_000), "--delete-last-copies")]
    for args in steps[rng.randrange(2):]:
        donor.process.poll() is None or donor.donate("50MB")
        done = donor.do(*args, check=False)
        time.sleep(8)
        say(*args, "->", done.returncode, last(done.stderr), len(held(donor)), "slices")
        if lost := only - held(donor):
            return True, f"`{' '.join(args)}` deleted {len(lost)} of {len(only)} slices that no file has"
    return False, f"the donor kept all {len(only)} slices that no file has, and {len(held(donor) - only)} of {len(size) - len(only)} others"


def held(donor):
    return {name[:12] for name in donor.slices()}


lib.main(scenario)
