"""theft-while-off.py SEED: a thief signs changes while the server is off, once or twice. The operator starts it, notices nothing, makes changes and restarts, and at last runs `rotate-key --stolen`.

Nothing of the thief's may survive, and nothing of the operator's may be lost (G13, G15). A command that refuses has made no change."""
import json
import random
import re
import shutil
import sys
import time
import lib
from kits.signing import await_copies, reply_of, second_tracker, small
from lib import ROOT, Host, Node, last, need, say, wait

SEED = int((sys.argv[1:] or [1])[0])


def scenario():
    rng, serial = random.Random(SEED), iter(range(1, 200))
    files = dict(m=small("m", 1), w=small("w", 2), k=small("k", 3))
    op = Host(files["m"])
    op.do("publish", files["w"], "--name", "w", "--no-profile"), op.do("publish", files["k"], "--name", "k", "--no-profile"), op.do("ban", "198.51.0.0/24")
    op.host("--new-swarm")
    second = second_tracker(op)
    shutil.move(f"{op.dir}/operator/root.pem", root := f"{ROOT}/root.pem")
    donors = [Node(f"d{i}", op.do("enrol", f"d{i}").stdout.strip(), f"127.9.{i + 1}.1").donate("100MB") for i in range(3)]
    invites = {name: (op.do("invite", name).stdout.strip(), True) for name in ("friend", "leaked", "other")}
    op.do("invite", "--revoke", "leaked")
    invites["leaked"] = invites["leaked"][0], False
    bans, described = {"198.51.0.0/24"}, {}
    await_copies(op, "w"), op.await_heard(donors)

    def do(by, *args):
        done = by.do(*args, check=False)
        say(by.name, *[a.replace(ROOT, "") for a in args], "->", done.returncode, repr(done.stderr.replace(ROOT, "")[-300:]))
        return done.returncode == 0 and done

    def steal():
        thief = Node(f"thief{next(serial)}", ip="127.8.0.1")
        shutil.copytree(f"{op.dir}/operator", f"{thief.dir}/operator")
        op.stop()
        thief.start("seed", *thief.listen, "--advertise", f"{thief.ip}:{thief.port}")
        forged = small(f"forged{next(serial)}", 100 + next(serial))
        for args in rng.sample([("publish", forged, "--name", "m", "--no-profile"), ("publish", forged, "--name", "x", "--no-profile"), ("publish", forged, "--name", "k", "--no-profile", "--staged"),
                                ("withdraw", "w"), ("ban", "--lift", "198.51.0.0/24"), ("ban", "203.0.113.0/24"), ("invite", "--revoke", "friend"), ("enrol", "--remove", "d0"), ("enrol", "--everyone"),
                                ("enrol", f"stranger{next(serial)}"), ("describe", "k", "--description", "forged")], 6):
            do(thief, *args)
        need(lambda: second.catalogue("tracker") == thief.catalogue("operator") == donors[0].catalogue("donor"), 40, "the theft to reach the swarm")
        thief.kill()

    def change():
        n = next(serial)
        what = rng.choice(["publish", "publish", "withdraw", "ban", "invite", "revoke", "describe", "rotate", "restart", "restart"])
        if what == "publish" and do(op, "publish", path := small(f"own{n}", 10 + n), "--name", name := rng.choice("mnk"), "--no-profile"):
            files[name] = path
        elif what == "withdraw" and len(files) > 1 and do(op, "withdraw", name := rng.choice(sorted(files))):
            del files[name]
            described.pop(name, None)
        elif what == "ban" and do(op, "ban", network := f"198.51.{n}.0/24"):
            bans.add(network)
        elif what == "invite" and (done := do(op, "invite", f"guest{n}")):
            invites[f"guest{n}"] = done.stdout.strip(), True
        elif what == "revoke" and do(op, "invite", "--revoke", "other"):
            invites["other"] = invites["other"][0], False
        elif what == "describe" and do(op, "describe", name := rng.choice(sorted(files)), "--description", f"words {n}"):
            described[name] = f"words {n}"
        elif what == "rotate":
            do(op, "rotate-key", "--root", root)
        elif what == "restart" and op.process.poll() is None:
            rng.choice([op.stop, op.kill])(), op.host()
            time.sleep(4)

    for _ in range(0 if lib.CONTROL else rng.choice([1, 1, 2])):
        steal()
        if rng.random() < 0.2:  # A change that is made before the server is back forks the folder.
            change()
        op.host()
        time.sleep(8)
        say("the server says", op.problems())
        for _ in range(5):
            change()
    for _ in range(2):  # The guide says to run it again if the folder is still behind.
        if not do(op, "rotate-key", "--stolen", "--root", root):
            return True, "rotate-key --stolen failed"
        if not wait(lambda: any("behind" in p for p in op.problems()), 5):
            break
    if not wait(lambda: all(d.catalogue("donor") == op.catalogue("operator") for d in donors), 70):
        return True, f"the donors lack the operator's catalogue: {op.problems()}"
    catalogue, newcomer, wrong = op.catalogue("operator"), Node("newcomer", op.invite), []

    def compare(what, got, want):
        got == want or wrong.append(f"{what}: {got!r:.150}, and not {want!r:.150}")
    compare("the models", sorted(m["name"] for m in catalogue["models"]), sorted(files))
    compare("the staged models", catalogue.get("staged") or [], [])
    compare("the descriptions", {m["name"]: m["description"] for m in catalogue["models"] if m.get("description")}, described)
    compare("the bans", set(re.findall(r"[\d.]+/24", op.do("ban").stdout)), bans)
    compare("the seeds at the thief's address", re.findall(r"127\.8\.\S+", op.do("seeds").stdout), [])
    status = json.loads(op.do("status", "--json").stdout)
    compare("who is enrolled", (status["enrols"], sorted(d["name"] for d in status.get("enrolled_donors") or [])), (True, ["d0", "d1", "d2"]))
    for name, path in files.items():
        compare(f"the reply of {name}", (done := newcomer.chat(name, "--patience", "15s")).stdout or last(done.stderr), reply_of(path))
    for name, (invite, works) in invites.items():
        compare(f"whether {name}'s invite works", Node(name, invite).chat(min(files), "--patience", "5s").returncode == 0, works)
    compare("the server's problems", [p for p in op.problems() if "catching up" not in p], [])
    return wrong, "; ".join(wrong) or f"{len(files)} models, {len(bans)} bans and {len(invites)} invites are the operator's"


lib.main(scenario)
