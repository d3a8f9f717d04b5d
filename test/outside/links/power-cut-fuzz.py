#!/usr/bin/env python3
"""power-cut-fuzz.py SEED ROUNDS: a volunteer's folder is on an ext4 of its own, which is shut down without a flush during or just after a command.
What a command had confirmed must hold afterwards."""
from lib import *
import fcntl, random, struct


def test():
    rng = random.Random(int(sys.argv[1]))
    files = {m: generate(f"{m}.gguf", i + 1, 2, 8, "60kB") for i, m in enumerate("abc")}
    operator, disk, image = swarm(**files), path("disk"), tmpfs("t", "300m") + "/image"
    os.mkdir(disk), mounts.append(disk)
    mount = lambda: need(not subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=300", image, disk]).returncode, "cannot mount")

    def cut(process):
        fd = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)), os.close(fd)
        for p in process:
            p.kill(), p.wait()
        need(until(lambda: not subprocess.run(["umount", disk], capture_output=True).returncode, 10), "cannot unmount"), mount()
    bad = cuts = 0
    for _ in range(int(sys.argv[2])):
        subprocess.run(["umount", disk], capture_output=True), subprocess.run(["rm", "-f", image])
        subprocess.run(["mkfs.ext4", "-q", *rng.choice([[], ["-O", "^has_journal"]][:1] + [["-O", "fast_commit"]]), image, "100M"], check=True, capture_output=True), mount()
        n = Node("disk/home/n")
        os.environ["KESTREL_HEADROOM"] = "1MB"
        whole, turns, settings, private, log = set(), set(), {}, set(), []
        for step in range(10):
            m = rng.choice("abc")
            op = "join" if not step else rng.choice("pull chat chat private import copy rm config export".split())
            value, prompt, mine = f"{rng.randint(2, 9)} MB/s", f"p{rng.randrange(99)}", f"{disk}/{m}.gguf"
            if op in ("import", "copy"):
                os.path.exists(mine) and open(mine, "rb").read() == open(files[m], "rb").read() or shutil.copy(files[m], mine)
            chat = ["run", m, prompt, "--max-tokens", "8"]
            args = dict(join=["join", operator.invite], pull=["pull", "--all", m], chat=chat, private=chat + ["--private"], copy=["import", "--copy", m, mine], rm=["rm", m],
                        config=["config", "max-upload", value], export=["export", m, f"{disk}/{m}.out"]).get(op, ["import", m, mine])
            running = [n.start(*rng.choice([["serve"], ["donate", "--disk", "10MB"]]), *["--private"] * (op == "private")).process] if step and rng.random() < 0.5 else []
            before = set(n.slices())
            p = n.spawn(*args)
            with contextlib.suppress(subprocess.TimeoutExpired):
                p.wait(rng.choice([60, 60, rng.random() * 0.3]) if step else 60)
            code = p.poll()
            if op == "copy" and code == 0:
                os.remove(mine)
            cut([p] + running)
            cuts += 1
            log.append(f"{op} {m} exit {code}" + " via daemon" * len(running))
            wrong = [f"failed: {n.log()[-200:]}"] if code else []
            if op == "rm":
                whole.discard(m)
                turns = {t for t in turns if t[0] != m}
            if op == "private":
                private |= set(n.slices()) - before
            private &= set(n.slices())
            if op == "config":
                settings.clear()
            if code == 0:
                op in ("pull", "import", "copy") and whole.add(m)
                op in ("chat", "private") and turns.add((m, prompt))
                op == "config" and settings.update({"max-upload": n.do("config", "max-upload").stdout})
                op == "config" and value[0] not in open(f"{n.dir}/config.toml").read() and wrong.append("setting lost")
                op == "export" and open(args[2], "rb").read() != open(files[m], "rb").read() and wrong.append("export differs")
            for w in list(whole):
                got = n.do("export", "--offline", w, path("t/out"), check=False)
                if got.returncode or open(path("t/out"), "rb").read() != open(files[w], "rb").read():
                    wrong.append(f"whole {w}: {last(got)}"), whole.discard(w)
            for t in list(turns):
                if (got := n.chat(files[t[0]], "--offline", model=t[0], prompt=t[1])) != "right":
                    wrong.append(f"turn {t}: {got}"), turns.discard(t)
            if private and not os.path.exists(f"{n.dir}/chatter/private"):
                wrong.append("privacy ended")
            if wrong:
                bad += 1
                print(wrong, log)
                break
    return bad, f"{bad} suspects in {cuts} cuts"


main(test)
