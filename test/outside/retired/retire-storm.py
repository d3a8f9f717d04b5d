#!/usr/bin/env python3
"""retire-storm.py SEED SECONDS [--default] [--discards] [--control]: models are replaced and withdrawn on full disks, while donors and
trackers are killed, paused and restarted, and donors leave. It watches the donors' folders.

Promises: a retired slice keeps its last copy until `discard` (D18), nothing but `leave` takes a listed slice below three copies (D8),
and after a last `discard` every listed slice gets three copies (A6). --default trusts nobody. --control leaves out the faults."""
import random, sys, threading, time
from lib import *

numbers = [int(a) for a in sys.argv[1:] if a.isdigit()]
SEED, SECONDS = (numbers + [1, 150][len(numbers):])[:2]


def scenario():
    rng, over, broken, errors = random.Random(SEED), threading.Event(), collections.Counter(), []
    files = [generate(f"m{i}", 4, 30, i + 1, "--dense", "40kB") for i in range(8)]
    size = os.path.getsize(files[0])
    swarm = Swarm(a=files[0], b=files[1])
    if "--default" not in sys.argv:
        swarm.operator.do("enrol", "--everyone")
    swarm.start()
    second = swarm.member("second")
    second.start("tracker", "--new-swarm", *second.listen)
    swarm.operator.do("trackers", "--add", f"{second.id}@127.0.0.1:{second.port}")
    swarm.invite = swarm.operator.do("invite").stdout.strip()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(7)]
    for d, share in zip(donors, (1.8, 1.6, 1.4, 1.3, 1.2, 1.0, 0.9)):
        d.disk = int(size * share)
        d.donate(d.disk)
    for n in donors + [second, swarm.tracker]:
        n.busy = threading.Lock()
    need(lambda: min(swarm.least("a"), swarm.least("b")) >= 3, 90, "three copies")

    links = {}  # The file of a retired version is deleted, or the seed would have a copy too.

    def hashes(path, name):
        links[name] = f"{ROOT}/{name}-{time.time_ns()}.gguf"
        os.link(path, links[name])
        path = links[name]
        raw = open(f"{swarm.operator.dir}/operator/models/{swarm.publish(name, path)['manifest']}.manifest", "rb").read().split(b"\n", 2)[2]
        return {raw[i:i + 32].hex() for i in range(0, len(raw), 32)}
    listed = dict(a=hashes(files[0], "a"), b=hashes(files[1], "b"))
    state = dict(leaves=0, left_at=0)
    retired_at, listed_at, discarded, tally = {}, {}, set(), collections.Counter()

    def look():
        return collections.Counter(n[:64] for d in donors for n in d.slices())

    def watch():
        before, then = look(), time.time()
        while not over.wait(0.3):
            now, at = look(), time.time()
            for h in [h for h in before if now[h] < before[h]]:
                is_listed = any(h in s for s in list(listed.values()))
                tally["listed deletions" if is_listed else "retired deletions"] += 1
                leaving = state["leaves"] or at - state["left_at"] < 2
                if not is_listed and not now[h] and h not in discarded and not (leaving and at - retired_at.get(h, at) < 35):
                    say("last copy deleted:", h[:12], f"retired {at - retired_at.get(h, at):.0f} s ago")
                    broken["D18"] += 1
                if is_listed and now[h] < 3 and not leaving and at - listed_at.get(h, 0) > 40 and look()[h] < 3:
                    say("below three:", h[:12], before[h], now[h])
                    broken["D8"] += 1
            before = now

    def fault(n, kind, seconds):
        try:
            say(kind, n.name, seconds)
            if kind == "pause":
                n.signal(signal.SIGSTOP), time.sleep(seconds), n.signal(signal.SIGCONT)
                return
            if kind == "leave":
                state["leaves"] += 1
                began, done = time.time(), n.do("leave", check=False, timeout=800)
                say(n.name, f"left in {time.time() - began:.0f} s, exit {done.returncode}", done.stderr.strip()[-160:])
                state.update(leaves=state["leaves"] - 1, left_at=time.time())
            n.stop() if kind == "stop" else n.kill()
            time.sleep(seconds)
            n.donate(n.disk) if n in donors else n.start("tracker", *n.listen)
        except Exception as e:
            errors.append(e)
        finally:
            n.busy.release()

    def discard():
        discarded.update(h for h in retired_at if not any(h in s for s in listed.values()))
        swarm.operator.do("discard")
        say("discard")

    threading.Thread(target=watch, daemon=True).start()
    end, change, faults = time.time() + SECONDS, 0, []
    while time.time() < end:
        if time.time() > change:
            change, name = time.time() + rng.uniform(15, 35), rng.choice("ab")
            old = listed.pop(name, set())
            if old:
                os.remove(links.pop(name))
            retired_at.update(dict.fromkeys(old, time.time()))
            if old and rng.random() < 0.25:
                swarm.operator.do("withdraw", name)
                say("withdraw", name)
            else:
                i = rng.choice(range("ab".index(name), 8, 2))
                listed[name] = hashes(files[i], name)
                listed_at.update(dict.fromkeys(listed[name], time.time()))
                say("publish", name, i, "|", swarm.brief())
            if "--discards" in sys.argv and rng.random() < 0.5:
                discard()
        n = rng.choice(donors + [second, swarm.tracker])
        if not CONTROL and n.busy.acquire(blocking=False):
            kind = rng.choice(["pause", "pause", "kill", "kill", "stop"] + ["leave"] * (n in donors))
            faults.append(threading.Thread(target=fault, args=(n, kind, rng.choice([0.5, 2, 5, 10, 20])), daemon=True))
            faults[-1].start()
        time.sleep(rng.expovariate(1 / 6))
    for t in faults:
        t.join()
    if errors:
        raise errors[0]
    whole = lambda: all(look()[h] >= 3 for s in listed.values() for h in s)
    wait(lambda: swarm.status()["ready"], 60)
    wait(lambda: whole() or say(swarm.brief()), 90, 6)
    say("before the last discard:", swarm.brief(), "| retired copies", sorted(collections.Counter(n for h, n in look().items() if not any(h in s for s in listed.values())).items()))
    discard()
    began = time.time()
    if not wait(whole, 90, 2):
        broken["A6"] += 1
    say(f"{time.time() - began:.0f} s after it:", swarm.brief())
    over.set()
    return bool(broken), f"{dict(broken)} among {dict(tally)}"


main(scenario)
