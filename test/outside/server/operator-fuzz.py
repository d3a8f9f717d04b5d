#!/usr/bin/env python3
"""Runs random operator's commands, kills, restores and changes of program, and compares what the donors hear with a record of the commands that succeeded.
usage: operator-fuzz.py SEED SECONDS [--mixed] [--thief]"""
from lib import *
import random

rng = random.Random(int(sys.argv[1]))
OLD = [os.environ[k] for k in ("KESTREL_10A2536", "KESTREL_CB4B95A") if k in os.environ]


def facts(c):
    a = c.get("access", {})
    f = {("model", m["name"]): m["manifest"] for m in c["models"] or []}
    f.update({("ban", n): True for n in a.get("banned_networks", [])})
    for kind in ("revoked", "enrolled", "invites"):
        f.update({(kind, k): True for k in a.get(kind, [])})
    f.update({("tracker", t["id"] if "id" in t else str(t)): True for t in c["charter"]["trackers"]})
    if a.get("closed"):
        f[("closed", "")] = True
    return f


def test():
    op = Machine("op", program=rng.choice(OLD + [KESTREL]))
    print("begins with", op.program)
    op.init()
    root = path("root.pem")
    shutil.move(op.file("operator", "root.pem"), root)
    files = [generate(f"f{i}.gguf", i + 1, experts=4) for i in range(4)]
    replies = {f: reference(f) for f in files}
    file_of = {}
    op.start("host", "--new-swarm")
    invite = op.do("invite", "donors")
    second = None
    if rng.random() < 0.5:
        second = Machine("second", rng.choice(OLD) if "--mixed" in sys.argv else None).start("tracker", "--join", op.do("invite"))
        op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}", "--root", root)
        invite = op.do("invite", "donors")
    donors = [Machine(f"d{i}", rng.choice(OLD) if i and "--mixed" in sys.argv else None).start("donate", "--disk", "10MB", "--join", invite) for i in range(2)]
    user = Machine("user")
    want = facts(op.signed())
    serial = itertools.count()
    names = []

    def run(*args):
        got = op.attempt(*args)
        print(" ", " ".join(args).replace(path(""), "")[:70], "->", got.returncode, last(got.stderr)[:170])
        return got

    def change(early=None):
        kind = rng.choice("publish publish publish withdraw withdraw ban lift invite enrol revoke describe discard rotate close".split())
        name, net = rng.choice("abc"), f"198.51.{rng.randrange(4)}.0/24"
        if early is not None:
            name, net = "e", f"203.0.{next(serial)}.0/24"
            if ("model", "e") in early and kind in ("publish", "withdraw", "describe"):
                return
        if kind in ("invite", "enrol"):
            names.append(f"n{next(serial)}")
        if kind == "close" and rng.random() < 0.7:
            return
        f = rng.choice(files)
        args = {"publish": ["publish", f, "--name", name, "--no-profile"], "withdraw": ["withdraw", name], "ban": ["ban", net], "lift": ["ban", "--lift", net],
                "invite": ["invite", *names[-1:]], "enrol": ["enrol", *names[-1:]], "revoke": ["invite", "--revoke", rng.choice(names or ["x"])],
                "describe": ["describe", name, "--description", f"d{next(serial)}"], "discard": ["discard"], "rotate": ["rotate-key", "--root", root],
                "close": ["invite", "--revoke", "public"]}[kind]
        before = facts(op.signed())
        if rng.random() < 0.15:
            p = op.spawn(*args)
            time.sleep(rng.random() * 0.08)
            p.kill()
            p.wait()
            print("  killed", args[0])
        else:
            run(*args)
        after = facts(op.signed())
        if after.get(("model", name)) != before.get(("model", name)) and ("model", name) in after:
            file_of[after[("model", name)]] = f
        for k in set(before) | set(after):
            if before.get(k) != after.get(k):
                want.pop(k, None)
                if k in after:
                    want[k] = after[k]

    def settle():
        if op.process.poll() is not None:
            op.start("host")
        if not wait(lambda: all(d.heard("donor") == op.signed() for d in donors), 90):
            return f"the donors have {[d.version('donor') for d in donors]}, and the folder {op.signed()['version']}: {op.health()}"
        got = facts(op.signed())
        differs = {k: (want.get(k), got.get(k)) for k in set(want) | set(got) if want.get(k) != got.get(k) and not (k[0] == "invites" and k in got and ("revoked", k[1]) not in want)}
        if differs:
            return f"wanted and got: {differs}"
        want.update(got)
        for (kind, name), version in got.items():
            if kind == "model":
                chat = user.chat(name, "--join", invite, patience="30s")
                if chat.stdout != replies[file_of[version]]:
                    return f"chat with {name}: {chat.stdout!r} {last(chat.stderr)}"

    end, rounds, backups = time.time() + int(sys.argv[2]), 0, []
    while time.time() < end:
        rounds += 1
        for _ in range(rng.randrange(1, 7)):
            x = rng.random()
            if x < 0.12:
                print("  host stops" if op.process.poll() is None else "  host starts")
                op.stop(rng.choice([signal.SIGKILL, signal.SIGTERM])) if op.process.poll() is None else op.start("host")
            elif x < 0.3:
                shutil.rmtree(path("backup"), ignore_errors=True)
                back_up(op)
                backups.append(path(f"b{next(serial)}"))
                shutil.copytree(path("backup"), backups[-1])
                print("  backup", os.path.basename(backups[-1]), op.signed()["version"])
            elif x < 0.38:
                if op.process.poll() is None:
                    op.stop()
                op.program = KESTREL if op.program != KESTREL else rng.choice(OLD)
                print("  program", op.program)
                if not op.try_start("host"):
                    print("  refused:", last(op.log()))
                    op.process.wait()
                    op.program = KESTREL
                if "--mixed" in sys.argv:
                    op.program = KESTREL  # The commands are upgraded before the server is restarted.
            else:
                change()
        if why := settle():
            return True, why
        if "--thief" in sys.argv and rng.random() < 0.6:
            thief = Machine.__new__(Machine)
            thief.__dict__.update(op.__dict__, dir=path(f"thief{rounds}"), program=KESTREL)
            shutil.copytree(op.file("operator"), thief.file("operator"))
            for _ in range(rng.randrange(1, 4)):
                deed = rng.choice([["withdraw", rng.choice("abc")], ["publish", rng.choice(files), "--name", rng.choice("abc"), "--no-profile"], ["discard"],
                                   ["invite", "--revoke", "donors"], ["invite", "--revoke", "public"], ["enrol", "thief"], ["ban", "127.0.0.0/8"]])
                print("  thief", deed[0], deed[-1], thief.attempt(*deed).returncode)
            thief.attempt("ban", "192.0.2.0/24")
            time.sleep(rng.random() * 2)
            op.stop()
            op.program = KESTREL
            if rng.random() < 0.3:
                shutil.rmtree(path("backup"), ignore_errors=True)
                back_up(op)
                restore(op)
                print("  restored")
            if rng.random() < 0.7:
                op.start("host")
                time.sleep(6)
            if run("rotate-key", "--stolen", "--root", root).returncode:
                op.start("host")
                time.sleep(6)
                run("rotate-key", "--stolen", "--root", root)
            backups = []
            if why := settle():
                return True, "after a theft, " + why
        if backups and rng.random() < 0.5:
            op.stop(signal.SIGKILL)
            op.program = KESTREL
            backup = rng.choice(backups[-3:])
            shutil.rmtree(op.dir)
            shutil.copytree(backup, op.dir)
            lost = rng.random() < 0.25
            if lost:
                shutil.rmtree(op.file("seed"))
            print("restore", os.path.basename(backup), op.signed()["version"], "seed key lost" * lost)
            old = facts(op.signed())
            moved = {k for k in set(old) | set(want) if old.get(k) != want.get(k)}
            for _ in range(rng.choice([0, 0, 1, 3])):
                change(moved | {("model", "e")} if ("model", "e") in old or ("model", "e") in want else moved)
            op.start("host")
            wait(lambda: any("behind" in p for p in op.health()) or all(d.heard("donor") == op.signed() for d in donors), 45)
            time.sleep(1)
            got = run("catch-up", "--root", root)
            if got.returncode:
                if "--keep both" not in got.stderr or run("catch-up", "--keep", "both", "--root", root).returncode:
                    return True, "catch-up failed: " + last(got.stderr)
            if "Make a new one" in got.stderr:
                run("rotate-key", "--root", root)
            for m in op.signed()["models"] or []:
                if f"model {m['name']} must be" in got.stderr:
                    run("publish", file_of[m["manifest"]], "--name", m["name"], "--no-profile")
            op.stop()
            if why := settle():
                return True, "after a restore, " + why
    return False, f"{rounds} rounds"


main(test)
