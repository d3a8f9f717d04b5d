"""tight-cache.py SEED SECONDS [--calm]: eight clients share one small cache on a fast link, with four models on both engines.

Meanwhile the cache is changed, models are pulled, exported, removed and unloaded, slice files rot or go, and the node is frozen.
Every reply must be the full file's (A2, B3, B5), none may fail (C11, E1), and the cache must hold (C10). --calm leaves only the chats."""
import collections
import contextlib
import json
import os
import random
import re
import signal
import sys
import time
import kit
from kit import net

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
MEDDLING = os.environ.get("MEDDLING", "cache pull export rm stop rot delete freeze copy").split()


def script(world, _):
    files = dict(a=net.synthetic(world, "a", "--layers 4 --experts 30 --slice 60kB"), b=net.synthetic(world, "b", "--layers 3 --experts 8 --slice 300kB --top-k 1 --seed 2"),
                 fl=net.FLEDGLING, ag=kit.babbler(f"{world.dir}/ag.gguf", "Ministral-3-14B-Instruct-2512-Q4_0", SEED))
    host, member = net.small_swarm(world)
    least, rng = {}, random.Random(SEED)
    for name, path in files.items():
        manifest = json.loads(host.do("publish", path, "--name", name, "--no-profile", "--json", check=True).stdout)["manifest"]
        parts = net.slices_of(f"{host.dir}/operator/models/{manifest}.manifest", path)
        least[name] = sum(s[1] for s in parts if s[2] == "dense") + max(s[1] for s in parts if s[2] != "dense")
    sizes = [int(max(least.values()) * x) // 1000 + 1 for x in (1, 1.2, 1.7, 3)]
    want = {(m, p): host.do("run", "--file", path, "--threads", 1, "--max-tokens", 6, p, check=True).stdout for m, path in files.items() for p in ("hi", "the sea", f"king {SEED}", "why do kestrels hover")}
    c = member("c")
    c.do("config", "cache", f"{sizes[1]}kB", check=True), c.start("serve", "--threads", "1")
    kit.say(least, sizes)
    end, done, bad, times = time.time() + SECONDS, collections.Counter(), [], []
    def alarm(*what):
        bad.append(what), kit.say(time.strftime("%T"), *what)
    def client(i):
        rng = random.Random(f"{SEED}-{i}")
        while time.time() < end:
            m, p = rng.choice(sorted(want))
            got = kit.chat(c, m, p, 6, rng.choice(kit.APIS), True, hang_up=rng.choice([None] * 6 + [300]), limit=200)
            done[m] += 1
            times.append(got["ended"] - got["began"])
            if got["error"] or got["broke"] not in (None, "left") or not (got["text"] == want[m, p] if got["whole"] else want[m, p].startswith(got["text"])):
                alarm(m, f"{times[-1]:.0f} s", got["error"] or got["broke"] or f"WRONG {got['text']!r} for {want[m, p]!r}")
    def commands():
        rng = random.Random(f"{SEED}commands")
        while time.sleep(0.3) or time.time() < end:
            m, what, out = rng.choice(sorted(files)), rng.choice(MEDDLING), f"{world.dir}/out"
            if args := dict(pull=["pull", m], export=["export", m, out], rm=["rm", m], stop=["stop", m]).get(what):
                began, got = time.time(), c.do(*args, limit=SECONDS + 100)
                done[what + (": " + re.sub(r"[\d.]+", "N", got.stderr.strip()[-90:]) if got.returncode else "")] += 1
                if got.returncode == "hung" or what == "export" and (got.returncode or kit.sha(out) != kit.sha(files[m])):
                    alarm(what, m, f"{time.time() - began:.0f} s", got.returncode, got.stderr[-300:])
    work = [kit.background(client, i) for i in range(8)] + ([] if "--calm" in sys.argv else [kit.background(commands)])
    while time.sleep(rng.random()) or time.time() < end:
        what, have = None if "--calm" in sys.argv else rng.choice(MEDDLING), sorted(net.slices(c, "chatter"))
        if sum(int(s.split("-")[1]) for s in have) > sizes[-1] * 1000:
            alarm("over the cap")
        if what == "cache":
            c.do("config", "cache", f"{rng.choice(sizes)}kB")
        elif what == "freeze":
            c.send(signal.SIGSTOP), time.sleep(rng.random()), c.send(signal.SIGCONT)
        elif what in ("rot", "delete"):
            for s in rng.sample(have, min(len(have), 3)):
                with contextlib.suppress(OSError), open(f"{c.dir}/chatter/slices/{s}", "r+b") as f:
                    f.write(b"rot!" * 50) if what == "rot" else os.remove(f.name)
        else:
            continue
        done[what] += 1
    [w() for w in work]
    return bad, f"{len(bad)} alarms in {len(times)} chats, of which the slowest took {max(times):.0f} s; {dict(done)}"


kit.main(script)
