"""more.py SEED SECONDS RECORD [load.py's flags] [--lan] [--restores] [--no-trackers]: load.py with further requests and faults. check.py judges RECORD.

It adds partial cuts, hung disks, too few file descriptors, damaged catalogues and manifests, changed caches, paused trackers, requests to frozen
nodes, power cuts straight after a turn, moves, a seed whose files are away, new signing keys and, with --restores, restores of the operator's folder.
With --no-trackers, the timed repair is one among donors, with the seed and every tracker dead."""
import contextlib
import fcntl
import glob
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
import kit
import load
from kit import net, user
from load import SEED, note, over, thread


class Run(load.Run):
    moved, by_old = [], set()

    def add(self, name, *args, **more):
        n = super().add(name, *args, **more)
        def crosses():
            n.connect(1)
            with net.socket.socket() as s:
                s.settimeout(8)
                return s.connect_ex((n.ip.rsplit(".", 1)[0] + ".1", 9)) == 111
        if not kit.background(crosses)():
            raise kit.SetUp(f"the link of {name} is dead")
        if name == "eye" and "--lan" in sys.argv:
            self.w.lan([self.w.nodes[x] for x in ("c2", "c4", "c5", "c7", "d1", "d8")])
        return n

    def operate(self, *args):
        if args[0] == "publish" and args[3] != "web":  # The seed has files of its own.
            os.makedirs(folder := f"{self.w.dir}/seeded", exist_ok=True)
            with self.signing:
                os.path.exists(path := f"{folder}/{os.path.basename(args[1])}") or shutil.copy(args[1], path)
            args = ("publish", path, *args[2:])
        return super().operate(*args)

    def turn(self, n, model, messages, tokens, api, stream, talk=None, hang_up=None, extra=None, **more):
        old = n.program != net.KESTREL
        seen = super().turn(n, model, messages, tokens, api, stream, talk, hang_up, extra, **more)
        for v in self.files if old else ():
            if v == seen["version"] or not seen["version"] and v.startswith(re.split("[@~]", model)[0] + "@"):
                self.by_old.add(json.dumps([v, messages, tokens, api == "completions"] + [extra] * bool(extra)))
        return seen

    def use_commands(self, n, rng):
        name, chance = rng.choice(load.NAMES), rng.random()
        if chance < 0.06:
            done = self.command(n, "export", name, "--move", path := f"{n.home}/moved{rng.getrandbits(30)}.gguf", "--json")
            done.returncode or self.moved.append((n, path, name + "@"))
        elif chance < 0.14:
            self.command(n, *rng.choice([("show", name, "--json"), ("ps", "--json")]))
        else:
            super().use_commands(n, rng)

    def some(self, n, rng, seconds):
        others = [x for x in self.all if x is not n and rng.random() < 0.6]
        rules = [r for x in others for r in ((n, x), (x, n))]
        with self.fault(n, "cut", way="some", others=[x.name for x in others]):
            self.w.filter(add=rules)
            over.wait(seconds)
            self.w.filter(remove=rules)

    def hung(self, n, rng, seconds):
        folder = os.open(n.disk.folder, os.O_RDONLY)
        try:
            if os.fstat(folder).st_dev == os.stat(n.disk.device).st_rdev:  # Only the machine's own loop device.
                with self.fault(n, "hung"):
                    fcntl.ioctl(folder, 0xC0045877, 0)  # FIFREEZE
                    try:
                        over.wait(min(seconds, 25))
                    finally:
                        fcntl.ioctl(folder, 0xC0045878, 0)
        finally:
            os.close(folder)

    def descriptors(self, n, rng, seconds):
        with self.fault(n, "descriptors"):
            was = resource.prlimit(n.process.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(n.process.pid, resource.RLIMIT_NOFILE, (max(3, len(os.listdir(f"/proc/{n.process.pid}/fd")) - rng.choice([0, 3, 99])), was[1]))
            over.wait(min(seconds, 12))
            for pid in [n.process.pid] + n.children():
                with contextlib.suppress(OSError):
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, was)

    def records(self, n, rng, seconds):
        paths = [p for p in glob.glob(f"{n.dir}/*/swarms/*/library/*") if p.endswith((".manifest", "catalog.json"))]
        with self.fault(n, "rot", way="records", slices=[], paths=(paths := rng.sample(paths, min(len(paths), 3)))):
            for path in paths:
                with contextlib.suppress(OSError), open(path, "r+b") as f:
                    f.seek(200), f.write(b"rot!")

    def cache(self, n, rng, seconds):
        with self.fault(n, "shrink", way="cache"):
            self.command(n, "config", "cache", "8MB")
            over.wait(seconds)
            self.command(n, "config", "cache", n.settings["cache"])

    def doze(self, n, rng, seconds):
        """A request is waiting when the node wakes."""
        def ask():
            over.wait(max(0, seconds - 0.5))
            self.turn(n, rng.choice(load.NAMES[:3]), [user(self.prompt(rng))], 5, rng.choice(kit.APIS), False, f"doze{rng.random()}")
        self.faults.append(thread(ask))
        self.freeze(n, rng, seconds)

    def last_word(self, n, rng, seconds):
        seen = self.turn(n, rng.choice(("wide", "fl", "web")), [user(prompt := " ".join(rng.choices(load.WORDS, k=6)))], 30, "openai", True, f"last{rng.random()}")
        if seen["whole"]:
            n.done.append((seen["version"], prompt, 30))
        self.restart(n, rng, min(seconds, 9), "same", signal.SIGKILL, True)

    def files_away(self, n, rng, seconds):
        with self.signing, self.fault(n, "files away"):
            paths = glob.glob(f"{self.w.dir}/seeded/*.gguf")
            for p in paths:
                os.rename(p, p + ".away")
            over.wait(min(seconds, 35))
            for p in paths:
                os.rename(p + ".away", p)

    def restore(self, n, rng, seconds):
        """The operator's machine is put back from its backup, as the guide says."""
        before = dict(self.listed)
        with self.fault(n, "restart", disk="old", how="SIGKILL", way="restore"):
            with self.signing:
                n.up = False
                n.stop()
                keys = {p: open(p, "rb").read() for p in (f"{n.dir}/tracker/identity.key", f"{n.dir}/seed/identity.key")}
                shutil.rmtree(n.dir)
                for p, key in keys.items():
                    os.makedirs(os.path.dirname(p), 0o700)
                    os.write(fd := os.open(p, os.O_WRONLY | os.O_CREAT, 0o600), key), os.close(fd)
                subprocess.run(["cp", "-a", f"{self.w.dir}/operator.old", f"{n.dir}/operator"], check=True)
                n.disk.sync()
                self.start(n)
                with contextlib.suppress(kit.SetUp):
                    net.wait_for("news", lambda: "behind" in n.get("/healthz")[1], 40)
                time.sleep(10)
                health = n.get("/healthz")
            done = self.operate("catch-up")
            note("restored", node=n.name, before=before, after=dict(self.listed), health=health, code=done.returncode, said=done.stdout + done.stderr)
            if "kestrel rotate-key" in done.stdout + done.stderr:
                self.operate("rotate-key")
            for name, version in list(self.listed.items()):
                if not glob.glob(f"{n.dir}/operator/models/{version.split('@')[1]}*"):
                    self.operate("publish", self.files[version], "--name", name, "--no-profile")
            n.up = False
            n.stop(signal.SIGTERM)
            self.start(n)

    def blow(self, seconds):
        end, rng = time.time() + seconds, random.Random(f"{SEED}more{len(self.faults)}")
        def more():
            with self.signing:
                subprocess.run(f"rm -rf {self.w.dir}/operator.old; cp -a {self.host.dir}/operator {self.w.dir}/operator.old", shell=True, check=True)
            restored = "--restores" not in sys.argv
            while (left := end - time.time()) > 8:
                nodes = self.donors + self.servers
                kind, among = rng.choice([(self.some, self.all)] * 3 + [(self.hung, [n for n in nodes if n.disk]), (self.descriptors, nodes), (self.records, nodes), (self.doze, self.servers)] * 2
                                         + [(self.last_word, [n for n in self.servers[:7] if n.disk])] * 3 + [(self.cache, self.servers[7:]), (self.pause, self.trackers[1:]), (self.files_away, [self.host]), (None, [None])])
                if not restored and left < seconds / 2 and not self.host.busy.locked():
                    restored = not self.strike(self.host, self.restore, 0)
                elif kind:
                    self.strike(rng.choice(among), kind, min(rng.choice([2, 5, 12, 20, 35, 70]), left))
                else:
                    self.faults.append(thread(self.operate, "rotate-key"))
                time.sleep(min(5, rng.expovariate(1 / 4)))
        t = thread(more)
        super().blow(seconds)
        t.join()
        for t in self.faults:
            t.join()

    def repair_trial(self):
        if "--no-trackers" not in sys.argv:
            return super().repair_trial()
        load.calm.set()
        time.sleep(30)
        with contextlib.suppress(kit.SetUp):
            net.wait_for("rest", self.at_rest, 90)
        rested, began = bool(self.at_rest()), time.time()
        for n in self.trackers:
            self.strike(n, self.restart, 240, disk="same", how=signal.SIGKILL)
        time.sleep(30)
        # Up to six donors die, so that many slices are short and none is lost.
        needed = {s for v in self.listed.values() for s in self.slices[v]}
        held = {n: {x[:12] for x in os.listdir(f"{n.dir}/donor/slices") if "." not in x} for n in self.donors}
        dead = []
        for n in self.rng.sample(self.donors[2:], 12):
            if len(dead) < 6 and needed <= set().union(*[held[x] for x in self.donors if x is not n and x not in dead]):
                dead.append(n)
                self.strike(n, self.restart, 210, disk="same", how=signal.SIGKILL)
        note("no trackers", began=began, rested=rested, dead=[n.name for n in dead])
        for t in self.faults:
            t.join()
        load.calm.clear()

    def alone(self):
        for n, path, version in self.moved + [(owner, *x) for owner in self.all for x in owner.imported]:
            note("own file", node=n.name, path=path, version=version, sha=os.path.exists(path) and kit.sha(path))
        for n in self.all:
            found = subprocess.run(["grep", "-rlF", "--exclude-dir=slices", "--exclude-dir=contexts", "-e", "kestrels hover", "-e", "say more of Moses", n.dir, n.log], capture_output=True, text=True).stdout.split()
            note("traces", node=n.name, found=found, metrics=n.get("/metrics")[1] if n.settings.get("private") else "", contexts=sum(os.path.getsize(p) for p in glob.glob(f"{n.dir}/chatter/contexts/**", recursive=True) if os.path.isfile(p)),
                 descriptors=n.up and len(os.listdir(f"/proc/{n.process.pid}/fd")), memory=n.up and re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{n.process.pid}/status").read())[1],
                 litter=[p for p in os.listdir(n.home) if not p.endswith(".gguf")])
        super().alone()

    def references(self):
        super().references()
        if self.by_old:  # A node of 56a64e4b is compared with that program.
            self.ref.start("host", "--new-swarm")
            reader, names = net.Node(self.w, "old reader", self.ref.space, None, None), {v: f"m{i}" for i, v in enumerate(self.files)}
            reader.invite, net.KESTREL = self.ref.do("invite").stdout.strip(), os.environ["KESTREL_56A64E4B"]
            for v, name in names.items():
                reader.do("import", name, self.files[v], check=True)
            self.ref.stop()
            reader.start("serve", "--offline", "--threads", "1")
            for key in sorted(self.by_old):
                version, messages, tokens, bare, extra = (json.loads(key) + [None])[:5]
                got = kit.chat(reader, names[version], messages, tokens, "completions" if bare else "openai", stream=bool(extra), extra=extra)
                note("old reference", key=key, **{k: got[k] for k in ("text", "cut", "tokens", "thought", "calls", "prompt", "error")})
            note("old logits", hashes=sorted(set(re.findall(r"logits=(\w{16})", open(reader.log).read()))))


if __name__ == "__main__":
    load.Run = Run
    kit.main(load.script)
