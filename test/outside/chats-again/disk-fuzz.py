#!/usr/bin/env python3
"""disk-fuzz.py SEED SECONDS: random pulls, imports, exports, removals, republications and kills. After each step, every version that was
confirmed as whole and not given up since must export offline, bit for bit, from a copy of the data folder."""
from lib import *


def check():
    rng, end = random.Random(int(sys.argv[1])), time.time() + float(sys.argv[2])
    files = []
    for seed, tail in ((1, 0), (1, 1), (2, 0)):
        for header in ("", "{# fixed #}" * 9):
            data = bytearray(open(model(chat_template=CHATML + header, seed=seed), "rb").read())
            data[-8] ^= tail
            files.append(f"{TMP}/v{len(files)}.gguf")
            open(files[-1], "wb").write(data)
    blob = [open(f, "rb").read() for f in files]
    operator, member = swarm(m=files[0], n=files[3])
    listed, steps, node, checks = dict(m=0, n=3), 0, None, 0
    second, second_member = swarm(m=files[1], n=files[4])
    # away has the other swarm's operator, list of models, confirmed versions, their names, and invite.
    away = [second, dict(m=1, n=4), {}, {}, second_member().command[3:]]
    while time.time() < end:
        fresh = member() if node is None else node
        node, log, known = fresh, [], {}
        shutil.rmtree(node.dir), os.makedirs(node.dir)
        cap = rng.choice([0, 0, len(blob[1]) + 2000, len(blob[1]) * 3 // 2])
        if cap:
            node.do("config", "cache", f"{cap}B")
        # whole maps (name, version) to the ways in which it is here: "own", or a path that has been imported.
        whole, paths, serving = {}, {f"{TMP}/user{i}.gguf": None for i in range(3)}, False
        log.append(f"cap {cap}")
        away[2:4] = {}, {}

        def spoil(path):
            paths[path] = None
            for ways in [*whole.values(), *away[2].values()]:
                ways.discard(path)

        def drop_own():
            for ways in [*whole.values(), *away[2].values()] if cap else ():
                ways.discard("own")

        for _ in range(45):
            name, path, op = rng.choice("mmmn"), rng.choice(list(paths)), rng.choice(
                "publish publish withdraw pull download download import import copy copy delete export rm rmversion prune serve chat switch".split())
            done = None
            do = lambda *a: node.do(*a, "--patience", "3s", check=False) if a[0] != "rm" else node.do(*a, check=False)
            if op == "publish":
                listed[name] = rng.randrange(len(files))
                operator.do("publish", files[listed[name]], "--name", name, check=False)
                time.sleep(1.5)
            elif op == "withdraw" and name in listed and len(listed) > 1:
                operator.do("withdraw", name), listed.pop(name), time.sleep(1.5)
            elif op == "download":
                spoil(path)
                paths[path] = rng.choice([*listed.values(), *[v for _, v in known]])
                open(path, "wb").write(blob[paths[path]])
            elif op == "delete" and os.path.exists(path):
                spoil(path), os.remove(path)
            elif op == "switch":
                if serving:
                    node.stop()
                serving, here = False, [operator, listed, whole, known, node.command[3:]]
                operator, listed, whole, known, node.command[3:] = away
                away = here
            elif op == "serve":
                (node.process.kill(), node.process.wait()) if serving else node.start(*rng.choice([["serve"], ["donate", "--disk", "100MB"]]), "--patience", "3s", "--threads", "1", "--listen", f"127.0.0.1:{node.port}")
                serving = not serving
            elif op == "chat" and name in listed:
                drop_own()
                done = do("run", name, "hi", "--max-tokens", "3", "--threads", "1")
                if done.returncode:
                    return True, f"a chat failed: {done.stderr[-300:]} after {log}"
            elif op == "pull" and name in listed:
                drop_own()
                if not (done := do("pull", "--all", name)).returncode:
                    # What an import already has is not fetched again.
                    ways = whole.setdefault((name, listed[name]), set())
                    ways.add("own" if not any(v is not None for v in paths.values()) and not any("import" in l for l in log) else "now")
            elif op in ("import", "copy") and paths[path] is not None:
                key = name, paths[path]
                drop_own()
                done = do("import", name, path, *["--copy"] * (op == "copy"))
                if not done.returncode and (listed.get(name) == key[1] or (key in known and whole.get(key))):
                    whole.setdefault(key, set()).add("own" if op == "copy" and (listed.get(name) == key[1]) else path if op == "import" and listed.get(name) == key[1] else "now")
                if op == "copy":
                    spoil(path), done.returncode or os.remove(path)
                    if done.returncode:
                        paths[path] = key[1]
            elif op == "export" and name in listed:
                drop_own()
                if not (done := do("export", name, path)).returncode:
                    if open(path, "rb").read() != blob[listed[name]]:
                        return True, f"an export has other bytes after {log}"
                    if paths[path] != listed[name]:
                        spoil(path)
                    paths[path] = listed[name]
            elif op == "rm":
                done = do("rm", name)
                whole = {k: v for k, v in whole.items() if k[0] != name}
            elif op == "rmversion" and known:
                key = rng.choice(list(known))
                name = key
                done = do("rm", known[key])
                whole.pop(key, 0)
            elif op == "prune":
                done = do("rm", "--withdrawn")
                whole = {k: v for k, v in whole.items() if listed.get(k[0]) == k[1]}
            steps += 1
            log.append(f"{op} {name} {path[-6]}={paths[path]} {listed}" + (f" exit {done.returncode} {done.stderr[-90:] * done.returncode}" if done else ""))
            if done and not done.returncode and op in ("pull", "import", "copy", "chat", "export") and name in listed:
                entry = next(m for m in json.loads(node.do("list", "--json").stdout)["models"] if m["name"] == name)
                known[name, listed[name]] = f"{name}@{entry['version']}"
            copy = f"{TMP}/copy"
            for key, ways, names, join in [(*kv, known, node.command[3:]) for kv in whole.items()] + [(*kv, *away[3:]) for kv in away[2].items()]:
                if ways and key in names:
                    shutil.rmtree(copy, ignore_errors=True), subprocess.run(["cp", "-a", node.dir, copy], capture_output=True)
                    for f in os.listdir(copy):
                        f.startswith("control") and os.remove(f"{copy}/{f}")
                    got = subprocess.run([KESTREL, "--data", copy, *join, "export", "--offline", names[key], f"{TMP}/out.gguf"], capture_output=True, text=True)
                    checks += 1
                    if got.returncode or open(f"{TMP}/out.gguf", "rb").read() != blob[key[1]]:
                        print(f"SUSPECT {key} {ways}: {got.stderr[-250:]}", *log, sep="\n  ")
                        suspects.append(key), ways.clear()
                ways.discard("now")
        if serving:
            node.stop()
    return bool(suspects), f"{steps} steps, {checks} checks, {len(suspects)} suspects"


suspects = []
main(check)
