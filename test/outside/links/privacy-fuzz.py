#!/usr/bin/env python3
"""privacy-fuzz.py SEED SECONDS: public and private chats, removals and restarts, while the drive of the slices comes and goes and the data folder's
own disk fills. chatter/private must exist for as long as any slice that was fetched in private does."""
from lib import *
import random


def test():
    rng, end = random.Random(int(sys.argv[1])), time.time() + float(sys.argv[2])
    invite = swarm(**{m: generate(f"{m}.gguf", i + 1, 2, 8, "30kB") for i, m in enumerate("ab")}).invite
    home, drive, bare = tmpfs("home", "8m"), tmpfs("drive", "8m"), path("bare")
    os.mkdir(bare)
    os.environ["KESTREL_HEADROOM"] = "1kB"
    steps = bad = 0
    sh = lambda c: subprocess.run(c, shell=True, capture_output=True)
    while time.time() < end:
        sh(f"umount -l {home}/n/chatter/slices {bare}; rm -rf {home}/* {drive}/*")
        n = Node("home/n")
        slices, old = f"{n.dir}/chatter/slices", rng.random() < 0.4
        n.command[0] = os.environ["KESTREL_10A2536"] if old else KESTREL
        n.do("join", invite), os.makedirs(slices, exist_ok=True)
        sh(f"mount --bind {slices} {bare}; mount --make-private {bare}; mount --bind {drive} {slices}")
        files = lambda: {f for d in (drive, bare) for f in glob.glob(d + "/*-*[0-9]")}
        mounted, full, serving, secret, log = True, False, None, set(), ["old"] * old
        for step in range(25):
            op, m = rng.choice("chat private private rm rm rm drive drive full serve list".split()), rng.choice("ab")
            if old and step == 0:
                op = "private"
            before, code = files(), None
            if op in ("chat", "private"):
                code = None if full and not mounted and not serving and step % 8 else n.do("run", m, f"p{step}", "--max-tokens", "2", "--patience", "2s", *["--private"] * (op == "private"), check=False).returncode
            elif op in ("rm", "list"):
                code = n.do(*["rm", m] if op == "rm" else ["list"], check=False).returncode
            elif op == "drive":
                sh(f"umount -l {slices}" if mounted else f"mount --bind {drive} {slices}")
                mounted = not mounted
            elif op == "full":
                sh(f"rm {home}/fill" if full else f"cat /dev/zero > {home}/fill")
                full = not full
            elif serving:
                n.process.kill(), n.process.wait()
                serving = None
            else:
                with contextlib.suppress(SetUp):
                    serving = n.start("serve", *(flags := rng.choice([[], ["--private"]]))) and ["serve"] + flags
            n.command[0] = KESTREL
            if op == "private" and (not serving or "--private" in serving):
                secret |= files() - before
            secret &= files()
            steps += 1
            log.append(f"{op} {m} {code}{'' if mounted else ' away'}{' full' * full} {serving or ''}")
            if secret and not os.path.exists(f"{n.dir}/chatter/private"):
                bad += 1
                print("SUSPECT", len(secret), {os.path.dirname(s)[-5:] for s in secret}, log)
                break
        if serving:
            n.process.kill(), n.process.wait()
    return bad, f"{bad} suspects in {steps} steps"


main(test)
