#!/usr/bin/env python3
"""core-fuzz.py SEED SECONDS [--enrol|--default] [--tight] [--harsh] [--chunks]: owners and faults work on donors with the seed away, while chats run. It shows no one bug.

It checks that no slice loses its last file, that every reply is the full file's, and that no process exits. At rest it checks that `status` counts what the disks
hold, that caps hold, that every slice has three copies where plain free room allows, and that each donor can leave but for last copies. Needs root."""
from lib import *
import lib, random

SEED, SECONDS = map(int, sys.argv[1:3])
rng, problems, over = random.Random(SEED), [], threading.Event()
DISKS = (1500, 2100) if "--tight" in sys.argv else (1800, 3500)
HARSH = "--harsh" in sys.argv  # Nearly every donor is giving up its copies at any time.
size = lambda n: int(n.split("-")[1])


def bad(*words):
    say("PROBLEM", *words)
    problems.append(" ".join(map(str, words))[:200])


def scenario():
    files = dict(a=generate("a", 3, 25, 1, "--dense", "40kB", "--hot-share", "0.3"), b=generate("b", 2, 6, 2, "--dense", "300kB", "--slice", "120kB"))
    data = bytearray(open(files["a"], "rb").read())
    data[-400000:-1000:5000] = bytes(x ^ 1 for x in data[-400000:-1000:5000])
    files["c"] = f"{ROOT}/c.gguf"  # It shares most of its slices with a.
    open(files["c"], "wb").write(data)
    swarm = Swarm()
    op = swarm.operator
    # With --chunks, the slices that a and c share have one hash and two file names.
    swarm.publish = lambda m, path: op.do("publish", path, "--name", m, "--no-profile", *["--chunk", "64KiB"] * (m == "c" and "--chunks" in sys.argv))
    for m, path in files.items():
        swarm.publish(m, path)
    if "--default" not in sys.argv and "--enrol" not in sys.argv:
        op.do("enrol", "--everyone")
    donors = []
    for i in range(8):
        invite = swarm.invite
        if "--enrol" in sys.argv and i < 7:
            invite = op.do("invite", f"d{i}").stdout.strip()
            op.do("enrol", f"d{i}")
        donors.append(Node(f"d{i}", invite, ip=f"127.22.{i // 2 + 1 if SEED % 2 else i + 1}.{i + 1}"))
    swarm.start("--unpaced")
    for d in donors:
        d.cap, d.drive, d.lock = rng.randint(*DISKS) * 1000, f"{ROOT}/{d.name}-drive", threading.Lock()
        tmpfs(d.drive, "12m")
        os.makedirs(f"{d.dir}/donor")
        os.mkdir(f"{d.drive}/s")
        os.symlink(f"{d.drive}/s", f"{d.dir}/donor/slices")
        d.slices = lambda d=d: {n.rsplit("-", 1)[0] for n in os.listdir(f"{d.drive}/s") if re.fullmatch(r"[0-9a-f]{64}-\d+-\d+", n)}
        d.do("config", "headroom", "1MB"), d.do("config", "disk", str(d.cap)), d.donate(None)
    need(lambda: all(swarm.least(m) >= 3 for m in files), 90, "three copies")
    names = set().union(*[d.slices() for d in donors])
    swarm.seed.kill()
    prompts = ["a", "b c", "d e f"]
    truth = {(m, p): op.do("run", "--file", f, p, "--max-tokens", "12").stdout for m, f in files.items() for p in prompts}
    turns, listed = collections.Counter(), set(files)

    def watch():
        gone = set()
        while not over.wait(0.2):
            turns["polls with a last copy"] += 1 in copies(donors, names).values()
            missing = lambda: names - gone - set().union(*[d.slices() for d in donors])
            if missing() and (lost := missing() & missing()):
                gone |= lost
                bad("lost", len(lost), "slices")

    def chat():
        own = random.Random(SEED)
        while not over.wait(1):
            who, m, p = own.choice([chatter, *donors[:2]]), own.choice(list(files)), own.choice(prompts)
            if who is not chatter and not who.lock.acquire(False):
                continue
            done = who.do("run", m, p, "--max-tokens", "12", check=False, timeout=400)
            turns[done.stderr.strip()[-60:] if done.returncode else "ok"] += 1
            if not truth[m, p].startswith(done.stdout.rstrip("\n")) or (not done.returncode and done.stdout != truth[m, p]):
                bad("wrong reply", m, p, done.stdout)
            who.do("rm", m, check=False)
            if who is not chatter:
                who.lock.release()

    def again(d):
        if not os.path.islink(f"{d.dir}/donor/slices"):
            os.makedirs(f"{d.dir}/donor", exist_ok=True)
            os.symlink(f"{d.drive}/s", f"{d.dir}/donor/slices")
        d.do("config", "disk", str(d.cap)), d.donate(None)

    def act(d, what, pause, cap):
        try:
            if d.process.poll() is not None:
                bad(d.name, "exited", d.log()[-300:])
                again(d)
            say(d.name, what, pause)
            if what in ("kill", "stop"):
                getattr(d, what)(), time.sleep(pause), d.donate(None)
            elif what == "freeze":
                d.signal(signal.SIGSTOP), time.sleep(pause), d.signal(signal.SIGCONT)
            elif what == "pause":
                d.do("pause"), time.sleep(pause), d.do("resume")
            elif what == "shrink":
                d.do("config", "disk", "60kB"), time.sleep(pause)
                d.cap = cap
                d.do("config", "disk", str(cap))
            elif what == "fill":
                subprocess.run(["dd", "if=/dev/zero", f"of={d.drive}/junk", "bs=64k"], capture_output=True)
                time.sleep(pause), os.remove(f"{d.drive}/junk")
            elif what == "read-only":
                subprocess.run(["mount", "-o", "remount,ro", d.drive], capture_output=True)
                time.sleep(pause), subprocess.run(["mount", "-o", "remount,rw", d.drive])
            elif what == "halt":
                d.do("config", "no-idle-fetch", "true"), time.sleep(pause), d.do("config", "--unset", "no-idle-fetch")
            elif what == "slow":
                d.do("config", "max-upload", "200kbit"), d.do("config", "max-download", "200kbit"), time.sleep(pause)
                d.do("config", "--unset", "max-upload"), d.do("config", "--unset", "max-download")
            elif what == "leave":
                d.stop()
                p = d.spawn("leave", "--patience", "15s")
                if not wait(lambda: p.poll() is not None, pause + 10):
                    p.send_signal(rng.choice([signal.SIGKILL, signal.SIGINT]))
                say(d.name, "left", p.wait(), len(d.slices()))
                again(d)
        except Exception as e:
            bad(d.name, what, repr(e)[-300:])
        finally:
            d.lock.release()

    chatter = swarm.member("chatter")
    turns["ok"] = 0
    threads = [threading.Thread(target=f, daemon=True) for f in (watch, chat)]
    for t in threads:
        t.start()
    end = time.time() + SECONDS
    while time.time() < end:
        time.sleep(rng.uniform(0.1, 0.6) if HARSH else rng.uniform(0.5, 4))
        d, what = rng.choice(donors), rng.choice("kill stop freeze pause shrink shrink shrink fill fill read-only halt slow leave leave model model tracker".split())
        if HARSH:
            what = rng.choice("shrink shrink shrink fill fill leave leave leave model".split())
            if rng.random() < 0.15 and d.process.poll() is None:
                d.signal(signal.SIGSTOP), threading.Timer(rng.uniform(0.05, 1.5), d.process.send_signal, [signal.SIGCONT]).start()
            if listed == set(files) and rng.random() < 0.2:
                op.do("discard", check=False)  # Nothing is retired, so this gives up nothing.
        if what == "model":
            m = rng.choice(list(files))
            say("withdraw" if m in listed else "publish", m)
            if m in listed:
                op.do("withdraw", m)
            else:
                swarm.publish(m, files[m])
            listed ^= {m}
        elif what == "tracker":
            if rng.random() < 0.4:
                say("tracker")
                swarm.tracker.kill(), swarm.tracker.start("tracker", "--unpaced", *swarm.tracker.listen)
        elif d.lock.acquire(False):
            threading.Thread(target=act, args=(d, what, rng.choice([2, 6, 12, 25, 40]), rng.randint(*DISKS) * 1000), daemon=True).start()
    for d in donors:
        d.lock.acquire()
    for m in set(files) - listed:
        swarm.publish(m, files[m])
    op.do("ban", "198.51.100.7")  # With the seed down, only a later change announces those.
    calm = time.time()
    counted = donors[:7] if "--enrol" in sys.argv else donors
    good = wait(lambda: all(swarm.least(m) >= 3 for m in files), 100, 2)
    say("after", int(time.time() - calm), "s:", swarm.brief(), histogram(counted, names), dict(turns))
    used = lambda d: sum(map(size, d.slices()))
    say("free", [d.cap - used(d) for d in donors], "need", 3 * sum(map(size, names)), "have", sum(d.cap for d in counted))
    if not good:
        bad("no three copies", swarm.brief())
    if not wait(lambda: all(used(d) <= d.cap for d in donors), 60):
        bad("over the cap", [(used(d), d.cap) for d in donors])
    if min(copies(counted, names).values()) < min(swarm.least(m) for m in files) <= 3:
        bad("status counts more than the disks hold")
    over.set()
    return problems, "; ".join(problems) or f"{dict(turns)}"


main(scenario)
