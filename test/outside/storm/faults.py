"""Every fault that a plan of storm.py can cause. Each takes a machine, a random generator and its length in seconds, and leaves the machine healthy."""
import contextlib
import fcntl
import glob
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import time
import kit
from driver import Driver
from kit import net


def send(pids, which, kill=os.kill):
    for pid in pids:
        with contextlib.suppress(OSError):
            kill(pid, which)


def send_all(n, which):
    """Signals everything that runs on a machine."""
    send([child.pid for child in [*n.commands.copy(), n.process] if child and child.poll() is None], which, os.killpg)


def remove_but_keys(n, parts):
    """Empties some parts of a data folder. A tracker and a seed keep their keys, since invites name them."""
    keys = {p: open(p, "rb").read() for part in ("tracker", "seed") if os.path.exists(p := f"{n.dir}/{part}/identity.key")}
    subprocess.run(["rm", "-rf", *[f"{n.dir}/{part}" for part in parts]], check=True)
    for path, key in keys.items():
        os.makedirs(os.path.dirname(path), 0o700, exist_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as f:
            f.write(key)


def parts_of(n):
    if n.role in ("host", "tracker"):
        return [part for part in ("tracker", "seed") if os.path.isdir(f"{n.dir}/{part}")]
    return [part for part in os.listdir(n.dir) if part not in ("config.toml", "lost+found")]


class Faults(Driver):
    """A plan also gives disks(n), the odds of each disk that a restart may find, and replay(n, after), which repeats turns while the machine is down."""

    @contextlib.contextmanager
    def fault(self, n, what, **more):
        began = time.time()
        self.note("fault", node=n.name, what=what, **more)
        try:
            yield
        finally:
            self.note("mended", node=n.name, what=what, began=began, **more)

    def strike(self, n, fault, *args, **more):
        """Starts a fault, unless the machine has one."""
        if n.busy.acquire(blocking=False):
            rng = random.Random(self.rng.random())

            def work():
                try:
                    fault(n, rng, *args, **more)
                finally:
                    n.busy.release()
            self.faults.append(self.thread(work))

    def await_mending(self):
        for t in self.faults:
            t.join()

    def repair_trial(self, victims, seconds, limit):
        """When the swarm has come to rest, some donors die, and nothing else happens for a while."""
        self.calm.set()
        time.sleep(30)
        self.note("trial", rested=self.rest(limit))
        for n in victims:
            self.strike(n, self.restart, seconds, disk="same", how=signal.SIGKILL)
        self.await_mending()
        self.calm.clear()

    # Processes

    def take_down(self, n, how):
        """The machine goes down, and its commands with it."""
        n.open.clear()
        time.sleep(0.05)
        send([child.pid for child in n.commands.copy() if child.poll() is None], how)
        if n.process:
            self.stop(n, how)
        net.wait_for("commands to end", lambda: not [how == signal.SIGKILL and child.kill() for child in n.commands.copy()], 60)

    def bring_up(self, n, rng, disk):
        if n.process:
            self.start(n)
        n.open.set()

    def back_up(self, n, *_):
        """A copy of the folder, which may be taken while the node runs."""
        n.backup = f"{self.world.dir}/{n.name}.old"
        subprocess.run(["rm", "-rf", n.backup], check=True)
        os.makedirs(n.backup, 0o700)
        subprocess.run(["cp", "-a", *[f"{n.dir}/{part}" for part in parts_of(n)], n.backup], capture_output=True)  # Files may go meanwhile.
        self.note("backup", node=n.name)

    def restart(self, n, rng, seconds, disk=None, how=None):
        odds = {name: odd for name, odd in self.disks(n).items() if name != "old" or n.backup}
        disk, how = disk or rng.choices(list(odds), list(odds.values()))[0], how or rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        with self.fault(n, "restart", disk=disk, how=how.name):
            self.take_down(n, how)
            if disk == "same":
                self.replay(n, "restart")
            time.sleep(0.6)  # The disk's watcher sees what the node left.
            if disk != "same":
                self.swap_disk(n, disk)
            elif not n.backup or rng.random() < 0.5:
                self.back_up(n)
            self.over.wait(seconds)
            self.bring_up(n, rng, disk)

    def swap_disk(self, n, disk):
        self.note("tamper", node=n.name, disk=disk)
        n.done.clear(), n.names.clear()
        if disk in ("no slices", "no library"):
            for part in parts_of(n):
                shutil.rmtree(f"{n.dir}/{part}/{disk.removeprefix('no ')}", ignore_errors=True)
        else:
            remove_but_keys(n, parts_of(n))
        if disk == "old":  # It is copied under another name, so that the watcher reads no half-written slice.
            subprocess.run(["cp", "-a", n.backup, f"{n.dir}/.new"], check=True)
            for part in os.listdir(f"{n.dir}/.new"):
                shutil.rmtree(f"{n.dir}/{part}", ignore_errors=True)
                os.rename(f"{n.dir}/.new/{part}", f"{n.dir}/{part}")
            os.rmdir(f"{n.dir}/.new")
        n.disk and n.disk.sync()
        time.sleep(1.2)

    def freeze(self, n, rng, seconds, of="machine"):
        """Stops the "node", the "node and engine", or the whole "machine", with its commands and its users."""
        pids = ([n.process.pid] + n.children() * (of != "node") if n.process else []) + [child.pid for child in n.commands.copy()] * (of == "machine")
        with self.fault(n, "freeze", of=of):
            of == "machine" and n.open.clear()
            send(pids, signal.SIGSTOP)
            self.over.wait(seconds)
            send(reversed(pids), signal.SIGCONT)
            n.open.set()

    def engine(self, n, rng, seconds, way):
        """Kills or freezes llama.cpp's processes."""
        pids = n.children()
        with self.fault(n, "engine", way=way):
            send(pids, signal.SIGKILL if way == "kill" else signal.SIGSTOP)
            self.over.wait(0.2 if way == "kill" else seconds)
            send(set(pids) & set(n.children()), signal.SIGCONT)

    def descriptors(self, n, rng, seconds):
        with self.fault(n, "descriptors"):
            was = resource.prlimit(n.process.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(n.process.pid, resource.RLIMIT_NOFILE, (max(3, len(os.listdir(f"/proc/{n.process.pid}/fd")) - rng.choice([0, 3, 99])), was[1]))
            self.over.wait(min(seconds, 12))
            for pid in [n.process.pid] + n.children():
                with contextlib.suppress(OSError):
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, was)

    # Links

    def cut(self, n, rng, seconds, way):
        """Drops a machine's packets. The ways "host", "trackers" and "some" part it only from those machines."""
        udp, loss = "meta l4proto udp", "numgen random mod 100 < 5"
        others = {"host": [self.host], "trackers": self.trackers, "some": [x for x in self.all if rng.random() < 0.6]}.get(way, [])
        others = [x for x in others if x is not n]
        rules = {"both": [(n, None), (None, n)], "in": [(None, n)], "out": [(n, None)], "udp": [(n, None, udp), (None, n, udp)], "udp out": [(n, None, udp)],
                 "loss": [(n, None, loss), (None, n, loss)]}.get(way) or [rule for x in others for rule in ((n, x), (x, n))]
        with self.fault(n, "cut", way=way, **dict(others=[x.name for x in others]) if way == "some" else {}):
            self.world.filter(add=rules)
            self.over.wait(seconds)
            self.world.filter(remove=rules)

    def move(self, n, rng, seconds):
        """The machine gets another address. The fault is taken to last for the given time."""
        with self.fault(n, "cut", way="move"):
            n.move()
            self.over.wait(seconds)

    def mood(self, n, rng, seconds):
        """The web server misbehaves."""
        way = rng.choice(["busy", "limit", "lie", "short", "hang", "gone"])
        with self.signing if way == "lie" else contextlib.nullcontext(), self.fault(n, "web", way=way):  # `publish` signs whatever it is sent.
            open(f"{n.dir}/mood", "w").write(way)
            self.over.wait(min(seconds, 20) if way == "lie" else seconds)
            os.remove(f"{n.dir}/mood")

    # Disks

    def hurt_disk(self, n, rng, seconds, way, settled=False, whole=None):
        """Cuts the "power", or has the disk give "eio" for two seconds. Either way the machine then starts again.

        If `settled`, the blow comes 2 s late, and the slices that had their names by then are looked for afterwards. So is the version `whole`."""
        def stored():
            return {f"{role}/{name}" for role in ("donor", "chatter") for name in net.slices(n, role)}
        eio, dark = way == "eio", [(n, None), (None, n)]
        with contextlib.ExitStack() as signing:
            if n is self.host:  # The cut waits for the operator's command, and is noted only then.
                signing.enter_context(self.signing)
            with self.fault(n, "restart", disk="same", how="SIGKILL", way=way):
                eio and n.disk.forget_cache()
                old = stored() if settled else set()
                time.sleep(2 * settled)  # A slice that has had its name for this long has been synced, and may have been reported.
                n.dark, n.up, log_at = True, False, os.path.getsize(n.log) if os.path.exists(n.log) else 0
                if eio:
                    old &= stored()
                    with n.disk.failing():
                        time.sleep(2)
                    self.world.filter(add=dark)
                else:
                    n.open.clear()
                    self.world.filter(add=dark)  # Its peers get no reset.
                    send_all(n, signal.SIGSTOP)
                    old &= stored()
                    n.disk.lose_power()
                self.take_down(n, signal.SIGKILL)
                n.disk.remount()
                if settled:
                    blamed = re.findall(r"slice=(\w{12})\w* .*input/output error", open(n.log, errors="replace").read()[log_at:]) if eio and n.process else ()
                    lost = [x for x in old - stored() if not eio or x.split("/")[1][:12] in blamed or self.options.trust == "default" and x.startswith("donor/")]
                    self.note("hurt", node=n.name, eio=eio, had=len(old), lost=lost)
                n.dark = False
                settled or signing.close()
                time.sleep(1.2)
                if whole:
                    self.command(n, "export", whole, f"{self.world.dir}/{n.name}.out", "--offline", "--json", trial="after a cut")
                self.replay(n, way)
                self.over.wait(seconds)
                self.world.filter(remove=dark)
                self.bring_up(n, rng, "same")

    def full(self, n, rng, seconds, leave=0):
        """Something else takes all of the disk but so many bytes."""
        with self.fault(n, "full", way="nearly" if leave else "wholly"):
            path = kit.fill(n.disk, leave)
            self.over.wait(seconds)
            os.remove(path)
            n.disk.sync()

    def hung(self, n, rng, seconds):
        """Every write to the disk blocks, while reads go on."""
        folder = os.open(n.disk.folder, os.O_RDONLY)
        try:
            if os.fstat(folder).st_dev == os.stat(n.disk.device).st_rdev:  # Only the machine's own loop device.
                with self.fault(n, "hung"):
                    fcntl.ioctl(folder, 0xC0045877, 0)  # FIFREEZE
                    try:
                        self.over.wait(seconds)
                    finally:
                        fcntl.ioctl(folder, 0xC0045878, 0)  # FITHAW
        finally:
            os.close(folder)

    def rot(self, n, rng, seconds, counts):
        """Damages one of so many slice files, and every saved context."""
        def flip(f):
            f.seek(rng.randrange(min(os.path.getsize(f.name), 2000) + 1)), f.write(b"rot!")
        folder = f"{n.dir}/{'donor' if n.role == 'donor' else 'chatter'}"
        paths = [p for p in glob.glob(f"{folder}/slices/*") if "." not in os.path.basename(p)]
        paths = rng.sample(paths, min(len(paths), rng.choice(counts))) + glob.glob(f"{folder}/contexts/**", recursive=True)
        with self.fault(n, "rot", slices=[os.path.basename(p)[:12] for p in paths]):
            n.done.clear()
            for path in paths:
                with contextlib.suppress(OSError), open(path, "r+b") as f:
                    rng.choice([flip, flip, lambda f: f.truncate(100), lambda f: os.remove(f.name)])(f)

    def rot_records(self, n, rng, seconds):
        paths = [p for p in glob.glob(f"{n.dir}/*/swarms/*/library/*") if p.endswith((".manifest", "catalog.json"))]
        with self.fault(n, "rot", way="records", slices=[], paths=(paths := rng.sample(paths, min(len(paths), 3)))):
            for path in paths:
                with contextlib.suppress(OSError), open(path, "r+b") as f:
                    f.seek(200), f.write(b"rot!")

    def unplug(self, n, rng, seconds):
        """An imported file is away for a while, or is written over by another version for good."""
        path, version = n.imported.pop(rng.randrange(len(n.imported)))
        with self.fault(n, "unplug", way=(way := rng.choice(["away", "overwritten"]))):
            n.done.clear()
            if way == "away":
                os.rename(path, path + ".away")
            else:
                with open(path, "r+b") as f:
                    f.write(open(self.files[other := rng.choice([v for v in self.versions_of(version) if v != version])], "rb").read())
                self.note("file", node=n.name, path=path + ".other", version=other)
            self.note("file gone", node=n.name, path=path)
            if way == "away":
                self.over.wait(seconds)
                self.note("file", node=n.name, path=path, version=version)
                os.rename(path + ".away", path)
                n.imported.append((path, version))
            kit.sh(f"sync {path} {n.home}")

    def files_away(self, n, rng, seconds, paths):
        """The seed's files are away."""
        with self.signing, self.fault(n, "files away"):
            paths = glob.glob(paths)
            for p in paths:
                os.rename(p, p + ".away")
            self.over.wait(min(seconds, 35))
            for p in paths:
                os.rename(p + ".away", p)

    # Owners

    def pause(self, n, rng, seconds):
        """`kestrel pause`, with a count of the packets that the machine sends meanwhile."""
        with self.fault(n, "pause"):
            paused = self.command(n, "pause").returncode == 0
            time.sleep(2)
            nft = f"ip netns exec {n.space} nft"
            kit.sh(f"{nft} -f -", "table ip paused {\nchain o { type filter hook output priority 0; oifname up0 meta l4proto udp counter; oifname up0 tcp flags & psh != 0 counter; oifname up0 tcp flags & (syn|ack) == syn counter; }\n}")
            with kit.udp_sent(n) as udp:
                self.over.wait(seconds)
            self.note("paused", node=n.name, ok=paused, udp=udp[:50], packets=re.findall(r"packets (\d+)", subprocess.getoutput(f"{nft} list table ip paused")))
            kit.sh(f"{nft} delete table ip paused")
            any(self.command(n, "resume").returncode == 0 for _ in range(5))

    def shrink(self, n, rng, seconds, key, mb):
        """Lowers the setting "disk" or "cache" for a while."""
        def cap(size):
            self.note("cap", node=n.name, key=key, bytes=int(size[:-2]) * 10**6)
            self.command(n, "config", key, size)
        with self.fault(n, "shrink", way=key, to=mb):
            cap(f"{mb}MB")
            self.over.wait(seconds)
            cap(n.settings.get(key, "100MB"))

    def leave(self, n, rng, seconds, force=False, by_flag=False):
        """`kestrel leave`. The owner then donates again, with the setting or `by_flag`."""
        with self.fault(n, "restart", disk="same", how="leave", way="leave --force" if force else "leave"):
            n.open.clear()
            n.up = False
            done = self.command(n, "leave", *["--force"] * force)
            self.note("left", node=n.name, code=done.returncode, kept=len(net.slices(n)), running=n.process.poll() is None, said=(done.stdout + done.stderr)[-600:])
            self.take_down(n, signal.SIGKILL)
            time.sleep(1.5), self.over.wait(min(seconds, 20))
            self.configure(n)
            if done.returncode and not by_flag:  # Otherwise the donor would go on leaving.
                n.do("config", "disk", n.settings["disk"], check=True)
            self.start(n, "donate", *["--disk", n.settings["disk"]] * by_flag)
            n.args, n.flagged = ("donate",), by_flag and n.process
            n.open.set()

    def ebb(self, n, rng, seconds):
        """Leaves, or lowers `disk`, and is struck before that is done."""
        leaving, blow = rng.random() < 0.6, rng.choice(["kill", "freeze"] + ["power"] * 2 * bool(n.disk))
        with self.fault(n, "restart", disk="same", how=blow, way="leave", leaving=leaving):
            n.open.clear()
            n.up = False
            asked = self.thread(self.command, n, *["leave"] if leaving else ["config", "disk", "2MB"])
            time.sleep(rng.choice([0.3, 1, 2, 4, 8]))
            send_all(n, signal.SIGSTOP)
            if blow == "freeze":
                self.over.wait(seconds)
                send_all(n, signal.SIGCONT)
                time.sleep(6)
            n.dark = blow == "power"
            n.dark and n.disk.lose_power()
            self.take_down(n, signal.SIGKILL), asked.join()
            n.dark and n.disk.remount()
            n.dark = False
            self.configure(n)
            self.start(n, "donate", "--disk", n.settings["disk"])
            self.stop(n, signal.SIGTERM)
            self.start(n, "donate")
            n.open.set()

    # The operator

    def shut_out(self, n, seconds, order):
        began = time.time()
        self.over.wait(seconds)
        self.note("shut out", node=n.name, began=began, catalog=order.catalog, announced="has not reached" not in order.stderr, health=n.get("/healthz"))

    def ban(self, n, rng, seconds):
        with self.signing:  # The fault begins only when the operator is free.
            pass
        with self.fault(n, "ban", way="address"):
            self.shut_out(n, seconds, self.operate("ban", n.ip))
            while "no space left" in (lifted := self.operate("ban", "--lift", n.ip)).stderr and not self.over.wait(3):
                pass
            self.note("let in", node=n.name, catalog=lifted.catalog)
            time.sleep(10)

    def revoke(self, n, rng, seconds):
        with self.fault(n, "ban", way="invite"):
            self.shut_out(n, seconds, self.operate("invite", "--revoke", n.ticket))
            n.ticket += "x"
            n.invite = self.operate("invite", n.ticket).stdout.strip()
        self.restart(n, rng, 0, disk="same", how=signal.SIGTERM)

    def theft(self, thief, rng, path):
        """A thief with the signing key replaces a model, and serves it from a seed of his own, until the operator replaces the key."""
        with self.signing:
            shutil.rmtree(thief.dir)
            shutil.copytree(f"{self.host.dir}/operator", f"{thief.dir}/operator", ignore=shutil.ignore_patterns("root.pem"))
            self.operate("publish", path, "--name", "synth", "--json", "--no-profile", by=thief)
            thief.start("seed", "--advertise", f"{thief.ip}:{kit.PORT + 1}", "--listen", f":{kit.PORT + 1}")
            self.operate("ban", "203.0.113.0/24", by=thief)
            self.over.wait(rng.choice([4, 10, 20]))
            self.operate("rotate-key", "--stolen")
        self.over.wait(10)
        thief.stop()

    def restore(self, n, rng, seconds, backup):
        """The operator's machine is put back from a backup of `operator/`, as the guide says."""
        with self.fault(n, "restart", disk="old", how="SIGKILL", way="restore"):
            with self.signing:
                before = dict(self.listed)
                self.stop(n)
                remove_but_keys(n, os.listdir(n.dir))
                subprocess.run(["cp", "-a", backup, f"{n.dir}/operator"], check=True)
                n.disk.sync()
                self.start(n)
                with contextlib.suppress(kit.SetUp):
                    net.wait_for("news", lambda: "behind" in n.get("/healthz")[1], 40)
                time.sleep(10)
                health, done = n.get("/healthz"), self.operate("catch-up")
                self.note("restored", node=n.name, before=before, after=dict(self.listed), health=health, code=done.returncode, said=done.stdout + done.stderr)
            if "kestrel rotate-key" in done.stdout + done.stderr:
                self.operate("rotate-key")
            for name, version in list(self.listed.items()):
                if not glob.glob(f"{n.dir}/operator/models/{version.split('@')[1]}*"):
                    self.operate("publish", self.files[version], "--name", name, "--no-profile")
            self.stop(n, signal.SIGTERM)
            self.start(n)
