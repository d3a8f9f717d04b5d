"""random-files.py SEED STEPS [COMMIT]: one volunteer saves, imports, moves and removes models, donates, shrinks and leaves, at random, and is often killed half-way.

The first third is done with the earlier program COMMIT, if one is named. No file of the user's may change (C15, C26), a model that was saved must export
offline until it is removed (C2), and the donor must keep the only copies of a replaced version (A13)."""
import json
import os
import random
import shutil
import subprocess
import sys
import time
import lib
from filecmp import cmp
from kits.signing import using
from lib import ROOT, Host, Node, generate, last, need, say

SEED, STEPS, COMMIT = int(sys.argv[1]), int(sys.argv[2]), (sys.argv[3:] or [None])[0]


class Broken(Exception):
    pass


class Operator(Host):
    def do(self, *args, **how):
        """55b2be3 has no --no-profile."""
        return super().do(*[a for a in args if a != "--no-profile" or "55b2be3" not in self.command[0]], **how)


class History:
    def __init__(self):
        self.rng, self.serial, self.old = random.Random(SEED), 0, bool(COMMIT)
        tested, lib.KESTREL = lib.KESTREL, os.environ[f"KESTREL_{COMMIT.upper()}"] if COMMIT else lib.KESTREL
        self.files = {name: generate(name, 4, 40, i + 1, "--slice", "150kB") for i, name in enumerate("ab")}
        self.files["c"] = shutil.copy(self.files["a"], f"{ROOT}/c.gguf")  # It shares most slices with a.
        with open(self.files["c"], "r+b") as f:
            f.seek(-200_000, os.SEEK_END), f.write(b"tuned" * 20_000)
        self.op = Operator(sole := generate("sole", 2, 20, 9)).host("--new-swarm")
        self.user = Node("user")
        self.user.do("join", self.op.invite), self.user.do("config", "disk", "30MB")
        self.user.start("donate", *self.user.listen)
        need(lambda: len(self.user.slices()) >= 41, 90, "the donor's copies"), time.sleep(3)
        self.user.kill()
        self.sole = self.user.slices()
        self.op.publish(generate("next", 2, 4, 10)), os.remove(sole)
        for name, path in self.files.items():
            self.op.do("publish", path, "--name", name, "--no-profile")
        self.op.stop(), self.op.host()
        lib.KESTREL = tested
        self.saved, self.own, self.moving = set(), {}, {}  # The whole models; the user's files and their models; the moves that were cut short.

    def path(self):
        self.serial += 1
        return f"{ROOT}/mine{self.serial}.gguf"

    def do(self, *args, kill=False):
        """Returns whether the command worked. With `kill`, it and the node may be killed first."""
        child = subprocess.Popen(self.user.command + list(args), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, stdin=subprocess.DEVNULL, env=lib.ENV)
        try:
            said = child.communicate(timeout=self.rng.choice([0.05, 0.1, 0.15, 0.25, 0.4, 0.7]) if kill else 20 if args[0] in ("leave", "config") else 120)[0]
        except subprocess.TimeoutExpired:
            child.kill(), self.user.kill()
            said = child.communicate()[0]
            if not kill and args[0] not in ("leave", "config"):
                raise Broken(f"{args} hung") from None
        say(*[a.replace(ROOT, "") for a in args], "->", child.returncode, last(said).replace(ROOT, "")[:160])
        if "panic:" in said:
            raise Broken(f"{args} panicked")
        return child.returncode == 0

    def step(self):
        rng, name = self.rng, self.rng.choice("abc")
        kill = rng.random() < 0.5 and (not self.old or COMMIT == "56a64e4b") and not lib.CONTROL
        what = rng.choice(["pull", "import", "copy", "move", "move", "chat", "node"] + ["rm", "cache", "onto", "disk", "leave", "old"] * (not self.old))
        if what == "pull" and self.do("pull", "--all", name, kill=kill):
            self.saved.add(name)
        elif what in ("import", "copy"):
            self.own[path := shutil.copy(self.files[name], self.path())] = name
            if self.do("import", name, path, *["--copy"] * (what == "copy"), kill=kill):
                self.saved.add(name)
                if what == "copy" and not any(other != path and of in (name, "a", "c") for other, of in self.own.items()):
                    os.remove(path), self.own.pop(path)
        elif what == "move":
            path = self.moving.setdefault(name, self.path())
            if self.do("export", "--move", name, path, kill=kill):
                self.own[self.moving.pop(name)] = name
                self.saved.add(name)
        elif what == "onto" and (others := [path for path, of in self.own.items() if of != name]):
            self.do("export", "--move", name, rng.choice(others))
        elif what == "rm":
            self.do("rm", name, kill=kill)
            self.saved.discard(name)
        elif what == "old":
            self.do("rm", "--withdrawn", kill=kill)
        elif what == "chat":
            self.do("run", name, f"prompt {rng.random()}", "--max-tokens", "20", kill=kill)
        elif what == "cache":
            self.do("config", "cache", rng.choice(["5MB", "30MB", "55MB", "1GB"]), kill=kill)
        elif what == "disk":
            self.do("config", "disk", rng.choice(["100kB", "2MB", "30MB"]), kill=kill)
        elif what == "leave":
            self.do("leave", kill=kill), self.user.kill()
        elif what == "node" and self.user.process.poll() is None:
            self.user.kill()
        elif what == "node":
            try:
                self.user.start(*rng.choice([("serve",), ("donate", "--disk", "30MB")]), *self.user.listen)
            except lib.SetUp as e:
                say(e)

    def verify(self):
        for path, name in self.own.items():
            if not os.path.exists(path) or not cmp(path, self.files[name], shallow=False):
                raise Broken(f"the user's file {path} of {name} is gone or changed")
        if lost := self.sole - {name for _, _, names in os.walk(f"{self.user.dir}/donor") for name in names}:
            raise Broken(f"the donor deleted {len(lost)} last copies")
        if self.old or self.user.process.poll() is None:
            return
        for name in sorted(self.saved):
            done = self.user.do("export", name, out := self.path(), "--offline", check=False)
            if done.returncode or not cmp(out, self.files[name], shallow=False):
                raise Broken(f"{name} was saved, and does not export offline: {last(done.stderr)}")
            os.remove(out)

    def upgrade(self):
        say("== the upgrade, with", sorted(self.saved), "saved, and", sorted(self.moving), "half moved")
        self.user.kill(), self.op.kill()
        using(self.user, None), using(self.op, None).host()
        self.old = False


def scenario():
    h = History()
    try:
        for i in range(STEPS):
            if h.old and i >= STEPS // 3:
                h.upgrade(), h.verify()
            h.step(), h.verify()
        h.user.kill(), h.verify()
    except Broken as e:
        return True, f"at step {i}: {e}"
    listed = json.loads(h.user.do("list", "--json").stdout)["models"]
    return False, f"{STEPS} steps; {len(h.own)} files of the user's, {len(h.sole)} last copies, and {sorted(h.saved)} of {len(listed)} models saved"


lib.main(scenario)
