#!/usr/bin/env python3
"""copy-fuzz.py SEED ROUNDS: C17. One file is published in several versions and imported in place, and then copied into a small cache. If that succeeds, the file is
deleted, and every version that could be exported offline before must still be."""
from lib import *
import random, hashlib


def sha(f):
    return hashlib.sha256(open(f, "rb").read()).hexdigest()


def test():
    seed, rounds = int(sys.argv[1]), int(sys.argv[2])
    base = generate("base.gguf", slice="60kB", experts=4)
    data = open(base, "rb").read()
    at = data.index(b"general.name") + 12 + 4 + 8
    variants = {"same": data, "header": data[:at] + b"Z" + data[at + 1:], "both": data[:at] + b"Y" + data[at + 1:-70000] + b"y" * 100 + data[-69900:], "tail": data[:-5000] + b"x" * 100 + data[-4900:]}
    for k, v in variants.items():
        open(path(k + ".gguf"), "wb").write(v)
    op = Machine("op")
    invite = op.init()
    op.do("publish", base, "--name", "keep", "--no-profile")
    op.start("host", "--new-swarm")
    bad = []
    for r in range(seed, seed + rounds):
        rng, name, u = random.Random(r), f"m{r}", Machine(f"u{r}")
        listen = ["--listen", f"127.0.0.1:{FIRST_PORT + 98}"]
        file = shutil.copy(base, path(f"mine{r}.gguf"))
        plan = rng.sample([(k, c) for k in ("same", "header", "tail", "both")[:3 + (r >= 100)] for c in ("16384", "20000", "32768")], rng.choice([2, 3, 3]))
        versions = []
        for k, chunk in plan:
            h = json.loads(op.do("publish", path(k + ".gguf"), "--name", name, "--chunk", chunk, "--no-profile", "--json"))["manifest"]
            versions.append((f"{name}@{h[:12]}", k))
            u.do("join", invite), u.do("import", name, file, *listen)
            if r >= 100 and rng.random() < 0.7:
                u.do("pull", "--all", name, *listen)
        extra = rng.choice(["", "", "withdraw", "other", "offline", "link"]) if r >= 100 else ""
        if extra == "withdraw":
            op.do("withdraw", name)
        if extra == "other":
            op.do("publish", generate(f"other{r}.gguf", r, layers=3), "--name", name, "--no-profile")
        if extra == "link":
            os.symlink(file, file + ".link")
        def whole():
            return {v for v, k in versions if u.attempt("export", v, path("out.gguf"), "--offline", "--patience", "1s").returncode == 0 and sha(path("out.gguf")) == sha(path(k + ".gguf")) and not os.remove(path("out.gguf"))}
        before = whole()
        factor = rng.choice([1.0, 1.02, 1.2, 1.99, 2.0, 2.05, 2.5, 3.0, 3.05, 9])
        done = u.attempt("import", name, file + ".link" * (extra == "link"), "--copy", "--cache", str(int(len(data) * factor)), *(["--offline"] if extra == "offline" else listen))
        evicted = before - whole() if r >= 100 else None
        if done.returncode == 0:
            os.remove(file)
        lost = before - whole()
        print(r, plan, extra, factor, "rc", done.returncode, "before", len(before), "EVICTED" if evicted else "LOST" if lost else "ok", [i for i, v in enumerate(versions) if v[0] in lost], last(done.stdout + done.stderr)[:130], flush=True)
        if lost:
            bad.append(r)
    return bad, f"rounds that lost a version: {bad}"


main(test)
