#!/usr/bin/env python3
"""Changes models while the server is down, paused or restored, and checks what a second tracker lists: never a replacement that no seed has served, never an undone
change, and in the end all that the operator did. usage: interim-fuzz.py SEED SECONDS"""
from lib import *
import random

rng = random.Random(int(sys.argv[1]))


def models(c):
    return {m["name"]: m["manifest"][:8] for m in c["models"] or []}


def test():
    op = Machine("op")
    invite = op.init()
    files = [generate(f"f{i}.gguf", i + 1, experts=4) for i in range(4)]
    op.start("host", "--new-swarm")
    second = second_tracker(op, invite)
    donor = Machine("donor").start("donate", "--disk", "10MB", "--join", op.do("invite"))
    state, want, served, bans, fresh, file_of = "up", {}, {}, set(), set(), {}
    backup_ok, serial, steps = False, itertools.count(), 0

    def run(*args):
        got = op.attempt(*args, "--despite-pause")
        print(" ", " ".join(args).replace(path(""), "")[:50], "->", got.returncode, last(got.stderr)[:110], "| folder", op.signed()["version"], models(op.signed()))
        return got

    end = time.time() + int(sys.argv[2])
    while time.time() < end:
        steps += 1
        name, x = rng.choice("ab"), rng.random()
        if x < 0.3:
            f = rng.choice(files)
            if run("publish", f, "--name", name, "--no-profile").returncode:
                return True, "publish failed"
            if name not in want:
                fresh.add(name)
            want[name] = models(op.signed())[name]
            file_of[want[name]] = f
            backup_ok = False
        elif x < 0.37 and name in want:
            run("withdraw", name)
            del want[name]
            backup_ok = False
        elif x < 0.6:
            net = f"198.{next(serial) % 250}.0.0/24"
            if run("ban", net).returncode:
                return True, "ban failed"
            bans.add(net)
            heard = second.heard("tracker")
            print("    second", heard["version"], models(heard))
            if set(heard["access"]["banned_networks"]) != bans or set(models(heard)) != set(want):
                return True, "the second tracker lacks a change"
            for n, v in models(heard).items():
                if state != "up" and n not in fresh and v != served[n]:
                    return True, f"the second tracker lists {n}@{v}, and the seed served {served[n]}"
        elif x < 0.66:
            run(*rng.choice([["discard"], ["describe", name, "--description", str(next(serial))], ["trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}"]]))
        elif x < 0.76:
            shutil.rmtree(path("backup"), ignore_errors=True)
            back_up(op)
            backup_ok = True
            print("backup", op.signed()["version"])
        elif x < 0.86 and backup_ok:
            if state != "down":
                op.stop(signal.SIGKILL)
            state = "down"
            restore(op)
            print("restore")
            if run("catch-up").returncode:
                return True, "catch-up failed"
        elif x >= 0.86:
            if state == "up":
                state = rng.choice(["down", "down", "paused"])
                op.stop() if state == "down" else op.do("pause")
                time.sleep(0.3)
            elif state == "paused" and rng.random() < 0.5:
                op.stop()
                op.do("resume")
                state = "down"
            else:
                op.start("host") if state == "down" else op.do("resume")
                state = "up"
            print(state)
        if models(op.signed()) != want:
            return True, f"the folder lists {models(op.signed())}, and should list {want}"
        if state == "up":
            if not wait(lambda: second.heard("tracker") == donor.heard("donor") == op.signed(), 40, 0.05):
                return True, f"the swarm does not follow: {op.health()}"
            if any("record" in p or "behind" in p for p in op.health()):
                return True, f"unhealthy: {op.health()}"
            served, fresh = dict(want), set()
    return False, f"{steps} steps"


main(test)
