"""What every plan of storm.py is made of: machines, watchers, clients' requests, the operator's commands, and the references. faults.py has the faults.

It writes the record, one JSON object a line, each with a `kind` and the time `t`. README.md lists the kinds. It judges nothing."""
import base64
import concurrent.futures
import contextlib
import datetime
import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import traceback
import kit
from kit import PORT, net, user

METRICS = "catalog_version|model_least_copies|model_slices_at_risk|relayed_bytes_total|sent_bytes_total|swarm_suspects|swarm_donors|trackers"


def with_joining_template(path):
    """Copies a model, with a chat template that takes ¦ for the end of one message and the start of the next. No message can spell those tokens."""
    data, key = open(path, "rb").read(), b"tokenizer.chat_template"
    at = data.index(key) + len(key) + 4
    added = "{% set messages = [{'role': 'user', 'content': messages[0].content.replace('¦', '<|im_end|><|im_start|>')}]".encode().ljust(254) + b"%}"  # 256 bytes keep the weights aligned.
    length = int.from_bytes(data[at:at + 8], "little") + len(added)
    with open(f"{path}.joining.gguf", "wb") as copy:
        copy.write(data[:at] + length.to_bytes(8, "little") + added + data[at + 8:])
    return copy.name


def logits_in(log):
    """The time and the hash of each turn's logits in a node's log."""
    found = re.findall(r"^time=(\S+) .* logits=(\w+)", open(log, errors="replace").read(), re.M)
    return [(datetime.datetime.fromisoformat(t).timestamp(), h) for t, h in found]


class Driver:
    """A plan sets host, trackers, donors, servers (which run `serve`), runners (which have only commands) and eye (which asks for the status)."""

    look_every = 1  # The seconds between two looks at a disk.
    engine_flags = ("--threads", "1")  # The references are computed with the settings that the plan's chatters have.

    def __init__(self, world, options):
        self.world, self.options, self.seed, self.rng = world, options, options.seed, random.Random(options.seed)
        self.out, self.writing, self.signing = open(options.record, "w"), threading.Lock(), threading.RLock()
        self.over, self.calm = threading.Event(), threading.Event()
        self.watching, self.watchers, self.faults, self.errors, self.status = True, [], [], [], None
        self.files, self.slices, self.weights, self.listed, self.staged = {}, {}, {}, {}, {}
        self.wanted, self.wanted_of_old, self.embedded = set(), set(), set()
        self.note("plan", plan=options.plan, seed=options.seed)

    @property
    def all(self):
        return self.trackers + self.donors + self.servers + self.runners

    def note(self, kind, **fields):
        with self.writing:
            self.out.write(json.dumps(dict(kind=kind, t=time.time()) | fields) + "\n")
            self.out.flush()

    def thread(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception:
                self.errors.append(traceback.format_exc())
                self.note("harness", error=self.errors[-1])
                traceback.print_exc()
        t = threading.Thread(target=guarded, daemon=True)
        t.start()
        return t

    # Models and machines

    def add_version(self, name, path, stolen=False):
        """Has a swarm of its own publish a file, to learn its version and its slices."""
        version = kit.publish(self.ref, path, name)
        manifest = next(x for x in os.listdir(f"{self.ref.dir}/operator/models") if x.startswith(version.split("@")[1]) and x.endswith(".manifest"))
        slices = net.slices_of(f"{self.ref.dir}/operator/models/{manifest}", path)
        self.files[version], self.slices[version] = path, [s[0] for s in slices]
        self.weights.update({s[0]: s[3] for s in slices})
        self.note("version", version=version, stolen=stolen, sha=kit.sha(path), slices=slices)

    def version(self, name, n):
        return next(v for v, path in self.files.items() if path == f"{self.world.dir}/{name}{n}.gguf")

    def add(self, name, role, nat=None, up=None, down=None, invite=None, settings=None, disk=None, lan=False, program=net.KESTREL):
        """Makes a machine. With `disk` it has an ext4 file system of its own, whose "root" is the data folder, or which is "shared" with its owner's files."""
        n = kit.machine(self.world, name, nat, up, down, invite)
        n.role, n.settings, n.program, n.home = role, settings or {}, program, n.dir + ".home"
        n.busy, n.open = threading.Lock(), threading.Event()  # A fault holds the first, and clears the second while no user can be at the machine.
        n.up, n.dark, n.backup = False, False, None  # Its process should be running; its disk is being unmounted; a copy of its folder.
        n.commands, n.names, n.done, n.talks, n.imported = set(), set(), [], [], []
        n.disk = disk and net.Disk(self.world, n.dir + ".disk" * (disk == "shared"))
        if disk == "shared":
            n.dir, n.home = n.disk.folder + "/data", n.disk.folder + "/home"
        os.makedirs(n.home)

        def spawn(args, **how):
            line = ["nsenter", f"--net=/run/netns/{n.space}", n.program, "--data", n.dir, *["--join", n.invite] * bool(n.invite), *map(str, args)]
            self.world.children.add(child := subprocess.Popen(line, stdin=subprocess.DEVNULL, start_new_session=True, **how))
            return child
        n.spawn = spawn
        n.open.set()
        self.configure(n)
        self.note("node", node=name, role=role, nat=nat, lan=lan, settings=n.settings)
        if program != net.KESTREL:
            self.note("old program", node=name)
        return n

    def configure(self, n):
        os.makedirs(n.dir, exist_ok=True)
        if n.settings:
            open(f"{n.dir}/config.toml", "w").write("".join(f"{k} = {json.dumps(v)}\n" for k, v in n.settings.items()))
            n.disk and n.disk.sync()

    def start(self, n, *args):
        for _ in range(30):
            self.note("starting", node=n.name)
            if said := n.start(*args):
                n.up = True
                self.note("up", node=n.name, id=said.get("id"))
                return said
            n.process.wait()
            self.note("refused", node=n.name, said=open(n.log).read()[-400:])
            time.sleep(0.5)
        raise kit.SetUp(f"{n.name} does not start")

    def stop(self, n, how=signal.SIGKILL):
        n.up = False
        began, code = time.time(), n.stop(how)
        self.note("gone", node=n.name, how=how.name, took=time.time() - began, code=code)

    def add_tracker(self, name, **how):
        n = self.add(name, "tracker", invite=self.host.do("invite", check=True).stdout.strip(), **how)
        self.operate("trackers", "--add", f"{self.start(n, 'tracker', '--listen', f':{PORT}')['id']}@{n.ip}:{PORT}")
        self.trackers.append(n)

    def launch(self, chatting, limit):
        """Starts the watchers and the volunteers, and waits for three copies. `chatting` has the machines whose chatters' slices are watched."""
        stores = [(n, "donor") for n in self.donors] + [(n, "chatter") for n in chatting]
        self.watchers += [self.thread(self.watch_disks, stores)] + [self.thread(self.watch_health, n) for n in self.trackers]
        self.watchers += [self.thread(watch) for watch in (self.watch_status, self.watch_exits, self.watch_wires, self.watch_uploads, self.watch_machine)]
        for n in self.donors + self.servers:
            self.start(n, "donate" if n.role == "donor" else "serve")
        net.wait_for("three copies", self.at_rest, limit)

    def at_rest(self):
        s = self.status
        return bool(s and s["ready"] and all(m["least_copies"] >= 3 for m in s["models"] or []))

    def rest(self, limit):
        with contextlib.suppress(kit.SetUp):
            net.wait_for("rest", self.at_rest, limit)
        return self.at_rest()

    # Watching

    def watch_exits(self):
        while self.watching:
            for n in self.all:
                if n.up and (p := n.process).poll() is not None and n.up and n.process is p:
                    n.up = False
                    self.note("exit", node=n.name, code=p.returncode, said=open(n.log).read()[-3000:])
            time.sleep(0.3)

    def watch_machine(self):
        """Notes how short of CPU this machine is, so that a reader can tell a slow machine from a slow swarm."""
        def ticks():
            ours = [words for line in open("/proc/stat") if (words := line.split())[0] in {f"cpu{c}" for c in os.sched_getaffinity(0)}]
            return [sum(int(words[i]) for words in ours) for i in range(1, 9)]
        while self.watching:
            before, _ = ticks(), time.sleep(5)
            spent = [b - a for a, b in zip(before, ticks(), strict=True)]
            self.note("machine", idle=round(spent[3] / sum(spent), 2), stolen=round(spent[7] / sum(spent), 2))

    def watch_uploads(self):
        while self.watching:
            for n in self.donors:
                if "max-upload" in n.settings:
                    self.note("sent", node=n.name, bytes=sum(float(m[2]) for m in self.metrics(n) if m[0] == "sent_bytes_total"))
            time.sleep(5)

    def watch_wires(self):
        """The bytes that the router has had from each machine, and has passed to it."""
        with open(f"/run/netns/{self.world.router}") as f:
            net.libc.setns(f.fileno(), 0)
        while self.watching:
            rows = [line.replace(":", " ").split() for line in open("/proc/thread-self/net/dev")][2:]
            self.note("wires", bytes={r[0]: [int(r[1]), int(r[9])] for r in rows})
            time.sleep(1)

    def watch_disks(self, stores):
        """Notes which slice files came and went in every store between `since` and `t`, and compares each new one with the GGUF file."""
        before, looked = {}, {}
        while self.watching:
            began = time.time()
            for n, role in stores:
                if n.dark:
                    continue
                folder, old, now, wrong, since = f"{n.dir}/{role}/slices", before.get((n, role), set()), set(), [], time.time()
                with contextlib.suppress(OSError):
                    now = {name for name in os.listdir(folder) if "." not in name}
                at = time.time()
                for name in now - old:
                    with contextlib.suppress(OSError), open(f"{folder}/{name}", "rb") as f:
                        if hashlib.sha256(f.read(int(name.split("-")[1]))).hexdigest()[:16] != self.weights.get(name[:12]):
                            wrong.append(name[:12])
                if n.dark:
                    continue
                if now != old:
                    self.note("disk", node=n.name, role=role, since=looked.get((n, role), since), t=at, came=[x[:12] for x in now - old], went=[x[:12] for x in old - now], wrong=wrong)
                before[n, role], looked[n, role] = now, since
            time.sleep(max(self.look_every / 5, self.look_every - (time.time() - began)))

    def watch_status(self):
        while self.watching:
            began, done = time.time(), self.eye.do("status", "--json", limit=60)
            self.status = json.loads(done.stdout) if done.returncode == 0 else None
            for m in (self.status or {}).get("models") or []:
                m["risks"] = (m["risks"] or [])[:3]
            self.note("status", began=began, got=self.status, code=done.returncode, said=done.stderr[-300:])
            time.sleep(2)

    def metrics(self, n):
        found = re.findall(rf"^kestrel_({METRICS})\{{(.*)\}} (.*)", n.get("/metrics")[1], re.M)
        return [m for m in found if m[2] != "0" or m[0] != "model_slices_at_risk"]

    def watch_health(self, n):
        while self.watching:
            began, (status, body) = time.time(), n.get("/healthz")
            self.note("health", node=n.name, began=began, status=status, body=body, metrics=self.metrics(n) if status else [])
            time.sleep(1)

    # The clients

    def client(self, n, work, pause, label):
        rng = random.Random(f"{self.seed}{n.name}{label}")
        while not self.over.wait(rng.expovariate(1 / pause)):
            if n.open.is_set():
                work(n, rng)

    def await_user(self, n):
        """A conversation goes on after a restart."""
        while not n.open.is_set() and not self.over.wait(0.2):
            pass

    def versions_of(self, model):
        return [v for v in self.files if v.startswith(re.split("[@~]", model)[0] + "@")]

    def turn(self, n, model, messages, tokens, api, stream, talk=None, hang_up=None, extra=None, story=None, **more):
        old = n.program != net.KESTREL
        got = kit.exchange(n, *kit.body_of(api, model, messages, tokens, stream, extra, **more), hang_up=hang_up)
        seen = kit.read(api, stream, got)
        self.note("turn", node=n.name, model=model, messages=messages, tokens=tokens, api=api, stream=stream, talk=talk, extra=extra, more=more, story=story, **got)
        for version in self.files.keys() & {seen["version"]} if seen["version"] else self.versions_of(model) * bool(seen["error"] or got["broke"]):
            key = json.dumps([version, messages, tokens, api == "completions"] + [extra] * bool(extra))
            self.wanted.add(key)
            old and self.wanted_of_old.add(key)
        if seen["whole"]:
            n.names.add(seen["version"])
        return dict(seen, broke=got["broke"])

    def command(self, n, *args, **more):
        """Runs a command on a machine. A `trial` in `more` says why it must work with no network."""
        began, children = time.time(), []
        done = n.do(*args, started=lambda child: (children.append(child), n.commands.add(child)))
        n.commands.discard(children[0])
        if args[0] == "export" and os.path.exists(args[2]):
            more["sha"] = kit.sha(args[2])
            if "--move" not in args:
                os.remove(args[2])
        if args[0] == "run":
            self.wanted |= {json.dumps([version, [user(args[2])], int(args[4]), False]) for version in self.versions_of(args[1])}
        if done.returncode and "-v" in args:
            open(n.log, "a").write(done.stderr)
        said = "\n".join(line for line in done.stderr.splitlines() if not line.startswith("time="))
        self.note("command", node=n.name, args=list(map(str, args)), began=began, code=done.returncode, out=done.stdout, said=said[-30000 if done.returncode == "hung" else -1500:],
                  logits=re.findall(r"logits=(\w+)", done.stderr), **more)
        return done

    # The operator

    def operate(self, *args, by=None):
        """Runs a command of the operator's, or of a thief's. It notes the folder's catalogue, and the interim one that may be signed while the seed is away."""
        def read(path):
            with open(path) as f:
                return json.loads(base64.b64decode(json.load(f)["payload"]))

        def listed(c, part):
            return {m["name"]: f"{m['name']}@{m['manifest'][:12]}" for m in c.get(part) or []}
        by = by or self.host
        with self.signing:
            began, done = time.time(), by.do(*args)
            catalog, interim = read(f"{by.dir}/operator/catalog.json"), "keeps the earlier version" in done.stderr
            for name in os.listdir(f"{by.dir}/operator/history") if interim else ():
                with contextlib.suppress(ValueError, KeyError, TypeError):  # Not every file there is a catalogue.
                    if (c := read(f"{by.dir}/operator/history/{name}"))["version"] == catalog["version"] - 1:
                        self.note("interim", by=by.name, args=list(args), began=began, catalog=c["version"], listed=listed(c, "models"), staged=listed(c, "staged"))
            self.listed, self.staged = listed(catalog, "models"), listed(catalog, "staged")
            self.note("operator", by=by.name, access=catalog.get("access", {}), args=list(args), began=began, code=done.returncode, out=done.stdout, said=done.stderr[-600:],
                      catalog=catalog["version"], discards=catalog.get("discard_in") == catalog["version"], listed=self.listed, staged=self.staged,
                      described={m["name"]: m.get("description") for m in catalog.get("models") or []})
        done.catalog = catalog["version"] - interim  # The first version that has the change.
        return done

    # The end

    def note_finals(self):
        for n in self.trackers + self.donors + self.servers:
            self.note("final", node=n.name, metrics=self.metrics(n), health=n.get("/healthz"))

    def kill_for_good(self, nodes):
        for n in nodes:
            if n.up:
                self.note("fault", node=n.name, what="restart", disk="same", how="SIGKILL")
                self.stop(n)

    def finish(self):
        self.watching = False
        for t in self.watchers:
            t.join()
        for n in self.world.nodes.values():
            if os.path.exists(n.log):
                self.note("log", node=n.name, logits=logits_in(n.log), panics=re.findall(r"^(?:panic:|fatal error:).*", open(n.log, errors="replace").read(), re.M))
        self.add_references()

    def readers(self, label, names, count, program):
        """Nodes of another swarm that have imported every file whole, and are offline."""
        self.ref.start("host", "--new-swarm")
        invite = self.ref.do("invite").stdout.strip()
        readers = [net.Node(self.world, label, self.ref.space, None, None)] + [self.world.node(f"{label}{i}") for i in range(count)]
        tested, net.KESTREL = net.KESTREL, program
        for r in readers:
            r.invite = invite
        for version, name in names.items():
            readers[0].do("import", name, self.files[version], check=True)
        self.ref.stop()
        for r in readers[1:]:
            shutil.copytree(readers[0].dir, r.dir, dirs_exist_ok=True)
            r.start("serve", "--offline", *self.engine_flags)
        net.KESTREL = tested
        return readers[1:]

    def add_references(self):
        """What the full file replies. A reader answers every request, and `run --file` gives the text and the logits wherever a command can ask the same."""
        names = {version: f"m{i}" for i, version in enumerate(self.files)}
        for version, name in names.items():
            kit.publish(self.ref, self.files[version], name)
        joining = {version: with_joining_template(self.files[version]) for version in self.versions_of("fl")}

        def ask(reader, key):
            version, messages, tokens, bare, extra = (json.loads(key) + [None])[:5]
            got = kit.chat(reader, names[version], messages, tokens, "completions" if bare else "openai", stream=bool(extra), extra=extra)
            if not got["whole"] and not got["error"]:
                raise kit.SetUp(f"no reference: {got}")
            return {k: got[k] for k in ("text", "cut", "tokens", "thought", "calls", "prompt", "error")}

        def compute(key):
            version, messages, tokens, bare, *extra = json.loads(key)
            got, said = ask(random.choice(readers), key), [m for m in messages if m["role"] != "system"]
            if not got["error"] and not bare and not extra and (len(said) == 1 or version in joining and said == messages):
                # Earlier turns are written in fledgling's chat template, so that no remembered conversation is involved.
                prompt = "¦".join(f"{m['role']}: {m['content']}" for m in said).removeprefix("user: ")
                flags = ["--file", (joining if len(said) > 1 else self.files)[version], "--max-tokens", tokens, *["--system", messages[0]["content"]] * (said != messages)]
                done = self.ref.do("-v", "run", *flags, *self.engine_flags, "--", prompt, check=bool(got["text"]))
                got |= dict(text=done.stdout, logits=(re.findall(r"logits=(\w+)", done.stderr) or [None])[0])
            self.note("reference", key=key, **dict(logits=None) | got)

        readers = self.readers("reader", names, 5, net.KESTREL)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(compute, sorted(self.wanted)))
        for version, text in sorted(self.embedded):  # One at a time, so that a vector which depends on its neighbours is caught.
            got = kit.exchange(readers[0], "/v1/embeddings", dict(model=names[version], input=[text]))
            self.note("vector", version=version, text=text, vector=kit.vectors_of(got)[0][0])
        if self.wanted_of_old:  # A node of 56a64e4b is compared with that program.
            old = self.readers("older", names, 1, os.environ["KESTREL_56A64E4B"])[0]
            for key in sorted(self.wanted_of_old):
                self.note("old reference", key=key, **ask(old, key))
            self.note("old logits", hashes=sorted({h for _, h in logits_in(old.log)}))
        self.note("logits", hashes=sorted({h for r in readers for _, h in logits_in(r.log)}))
