"""random-history.py SEED STEPS: an operator makes changes, loses the server, rolls it back, moves it and is robbed, at random, and each time does as the guide says.

After each step the swarm must have just what the operator has decided (G13, G14, G15), and at the end the donors must still have every slice that they had (A13)."""
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import lib
from kits.signing import backup, reply_of, small, status
from lib import ROOT, Host, Node, last, say, wait

SEED, STEPS = (int(x) for x in (sys.argv[1:3] or (1, 8)))
KEY = f"{ROOT}/root.pem"


class Broken(Exception):
    pass


class History:
    def __init__(self):
        self.rng, self.serial = random.Random(SEED), 0
        self.files = [small(f"f{i}", i + 1) for i in range(6)]
        self.replies = {path: reply_of(path) for path in self.files}
        op = self.op = Host(self.files[0])
        shutil.move(f"{op.dir}/operator/root.pem", KEY)
        op.host("--new-swarm")
        self.donors = [Node(f"d{i}", op.do("enrol", f"d{i}").stdout.strip(), f"127.9.{i + 1}.1").donate("100MB") for i in range(3)]
        self.models, self.bans, self.revoked, self.invites, self.held = dict(m=self.files[0]), set(), [], {}, set()
        self.backups, self.snapshots = [], []

    def name(self, prefix):
        self.serial += 1
        return f"{prefix}{self.serial}"

    def do(self, *args, by=None, check=True):
        done = (by or self.op).do(*args, check=False)
        say("$", (by or self.op).name, *args, "->", done.returncode, repr((done.stdout + done.stderr).replace(ROOT, "")[-400:]))
        if check and done.returncode:
            raise Broken(f"{args[0]} failed: {last(done.stderr)}")
        return done

    def await_donors(self):
        def heard():
            return all(d.catalogue("donor") == self.op.catalogue("operator") for d in self.donors)
        if not wait(heard, 75):
            raise Broken(f"the donors lack the operator's catalogue after 75 s; the server says {self.op.problems()}")

    def change(self):
        rng = self.rng
        for what in rng.sample(["publish", "publish", "withdraw", "ban", "ban", "lift", "invite", "revoke", "rotate"], 3):
            if what == "publish":
                name = rng.choice("mno")
                self.models[name] = rng.choice([f for f in self.files[:5] if f not in self.models.values()])
                self.do("publish", self.models[name], "--name", name, "--no-profile")
            elif what == "withdraw" and len(self.models) > 1:
                self.do("withdraw", name := rng.choice(sorted(self.models)))
                del self.models[name]
            elif what == "ban":
                self.bans.add(network := f"198.51.{self.name('')}.0/24")
                self.do("ban", network)
            elif what == "lift" and self.bans:
                self.do("ban", "--lift", network := rng.choice(sorted(self.bans)))
                self.bans.remove(network)
            elif what in ("invite", "revoke"):
                invite = self.do("invite", name := self.name("guest")).stdout.strip()
                if what == "revoke":
                    self.do("invite", "--revoke", name)
                    self.revoked.append(invite)
                else:
                    self.invites[name] = invite
            elif what == "rotate":
                self.do("rotate-key", "--root", KEY)

    def save(self):
        self.backups.append(backup(self.op, f"{ROOT}/{self.name('backup')}"))
        self.snapshots.append(f"{ROOT}/{self.name('snapshot')}")
        subprocess.run(["cp", "-a", self.op.dir, self.snapshots[-1]], capture_output=True)

    def recover(self):
        """What the guide says to do on a server whose folder may be old."""
        op = self.op.host()
        if not wait(lambda: sum(p["count"] for p in status(op).get("peers", []) if p["role"] == "donor") == 3, 90):
            raise Broken(f"the donors have not connected after 90 s; the server says {op.problems()}")
        time.sleep(8)
        say("the server says", op.problems())
        self.do("catch-up", "--dry-run", "--root", KEY, check=False)
        done = self.do("catch-up", "--root", KEY, check=False)
        if "--keep" in done.stdout + done.stderr:
            done = self.do("catch-up", "--keep", "swarm", "--root", KEY)
        elif done.returncode:
            raise Broken(f"catch-up failed: {last(done.stderr)}")
        if re.search(r"rotate-key(?! --stolen)", done.stdout + done.stderr):
            self.do("rotate-key", "--root", KEY)
        op.stop(), op.host()
        listed = {m["name"]: m["manifest"] for m in op.catalogue("operator")["models"] or []}
        self.compare(sorted(listed), sorted(self.models), "the names after catch-up")
        for name, path in self.models.items():
            if not os.path.exists(f"{op.dir}/operator/models/{listed[name]}.manifest") or self.rng.random() < 0.3:
                again = json.loads(self.do("publish", path, "--name", name, "--no-profile", "--json").stdout)["manifest"]
                self.compare(listed[name], again, f"the version of {name} after catch-up")

    def restore(self):
        self.op.kill()
        self.op.restore(self.rng.choice(self.backups))
        self.recover()

    def roll_back(self):
        """Files are written over in place, as far as that can be done, since a disk's snapshot keeps their inodes."""
        self.op.kill()
        old = self.rng.choice(self.snapshots)
        for folder, _, names in os.walk(self.op.dir):
            for path in (f"{folder}/{name}" for name in names):
                os.path.lexists(old + path.removeprefix(self.op.dir)) or os.remove(path)
        subprocess.run(["cp", "-a", f"{old}/.", self.op.dir], check=True)
        self.recover()

    def move(self):
        old, new = self.op, Host.__new__(Host)
        Node.__init__(new, self.name("host"), ip=f"127.0.0.{self.serial + 1}")
        backup(old, new.dir)
        tracker = re.search(r"[0-9a-z]{20,}", self.do("trackers").stdout)[0]
        self.op = new
        self.do("trackers", "--add", f"{tracker}@{new.ip}:{new.port}", "--root", KEY)
        new.host()
        if wait(lambda: any("behind" in p for p in new.problems()), 5):
            new.stop(), self.recover()
        self.await_donors()
        old.kill()
        # Older backups name a server that is gone, and older invites only that one.
        self.backups, self.snapshots, self.invites, self.revoked = [], [], {}, []
        self.save()

    def theft(self):
        thief = Node(self.name("thief"), ip="127.8.0.1")
        shutil.copytree(f"{self.op.dir}/operator", f"{thief.dir}/operator")
        name = self.rng.choice(sorted(self.models))
        self.do("publish", self.files[5], "--name", name, "--no-profile", by=thief, check=False)
        for network in self.bans:
            self.do("ban", "--lift", network, by=thief, check=False)
        thief.start("seed", *thief.listen, "--advertise", f"{thief.ip}:{thief.port}")
        self.do("ban", "203.0.113.0/24", by=thief, check=False)
        say("the theft reached the donors:", bool(wait(lambda: self.donors[0].catalogue("donor") == thief.catalogue("operator"), 20)))
        for _ in range(2):  # The guide says to run it again if the folder is still behind.
            self.do("rotate-key", "--stolen", "--root", KEY)
            if not wait(lambda: any("behind" in p for p in self.op.problems()), 4):
                break
        self.do("ban", "203.0.114.0/24", by=thief, check=False)
        thief.kill()

    def compare(self, got, want, what):
        if got != want:
            raise Broken(f"{what}: {got!r:.200}, and not {want!r:.200}")

    def verify(self):
        self.await_donors()
        self.compare(set(re.findall(r"[\d.]+/24", self.op.do("ban").stdout)), self.bans, "the bans")
        newcomer = Node(self.name("newcomer"), self.op.do("invite").stdout.strip())
        self.compare(sorted(m["name"] for m in json.loads(newcomer.do("list", "--json").stdout)["models"]), sorted(self.models), "a newcomer's list")
        for name, path in self.models.items():
            done = newcomer.chat(name)
            self.compare(done.stdout or last(done.stderr), self.replies[path], f"the reply of {name}")
        for invite, works in [(x, False) for x in self.revoked[-2:]] + [(x, True) for x in list(self.invites.values())[-2:]]:
            done = Node(self.name("guest"), invite).chat(min(self.models), "--patience", "5s")
            self.compare(done.returncode == 0, works, f"whether an invite works ({last(done.stderr)})")
        now = set().union(*(d.slices() for d in self.donors))
        self.compare(len(self.held - now), 0, "the slices that no donor has any more")
        self.held = now


def scenario():
    h, steps = History(), []
    try:
        h.save(), h.change(), h.verify()
        for _ in range(STEPS):
            steps.append(h.rng.choice(["restore", "restore", "roll_back", "roll_back", "move", "theft"]))
            if h.rng.random() < 0.5:
                h.save()
            h.change(), h.await_donors()
            say("==", steps[-1])
            if not lib.CONTROL:
                getattr(h, steps[-1])()
            h.verify()
    except Broken as e:
        return True, f"after {', '.join(steps)}: {e}"
    return False, f"{', '.join(steps)}; {len(h.held)} slices kept"


lib.main(scenario)
