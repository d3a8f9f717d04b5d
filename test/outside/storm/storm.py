#!/usr/bin/env python3
"""storm.py SEED SECONDS [--control] [--record FILE]: a whole swarm under load and faults, recorded, and then judged by checker.py.

Beside kills, pauses and cuts it has bans, revoked invites, enrolment, a thief of the signing key, lying donors, a lying tracker, power cuts, full and frozen disks, and EIO.
--default enrols nobody, and --everyone trusts all donors; both leave out the lying donors, which would be counted.
--tight shrinks the two large donors, so that retired versions fill every disk, and has the operator change models three times as often and run `discard` now and then.
--staged has the operator also stage versions, and then release or cancel them, while clients ask for them. --mirror adds a donor that keeps everything, and --lan puts four machines on one switch.
--contexts has three chatters save long conversations, and --move has three run `export --move`.
--no-eio leaves out the last of the faults. Needs root, Go, loop devices, e2fsprogs, fsfreeze, ip, tc, nft and nsenter. It takes SECONDS and three to five minutes more. --control leaves out the faults, the
operator's changes, the limits on caches, and versions named by `list`. With --record it keeps the record in FILE, and the nodes' logs in FILE.logs. The seed fixes the choices, not the timing."""
import base64, concurrent.futures, contextlib, datetime, hashlib, json, os, random, re, shutil, signal, subprocess, sys, threading, time, traceback
import checker, lib
from lib import PORT, user

numbers = [a for a in sys.argv[1:] if a.isdigit()]
SEED, SECONDS = int(numbers[0]) if numbers else 1, int(numbers[1]) if numbers[1:] else 240
KEEP = sys.argv[sys.argv.index("--record") + 1] if "--record" in sys.argv else None
CONTROL, MB = "--control" in sys.argv, 1000000
TRUST = "default" if "--default" in sys.argv else "everyone" if "--everyone" in sys.argv else "enrolled"
ON_DISKS = "host d0 d2 d3 d5 d6 c0 c1 c4 c6 r1".split()  # These have an ext4 file system of their own.
LIES = ["", "evictions", "evictions false-holders", "evictions no-holders", "no-lists", "false-address", "no-orders"]
# name, NAT, uplink in Mbit/s, disk
DONORS = [("d0", None, 40, 45), ("d1", "cone", 40, 45), ("d2", None, 20, 9), ("d3", None, 10, 8), ("d4", None, 20, 10), ("d5", "cone", 20, 9),
          ("d6", "cone", 10, 7), ("d7", "symmetric", 20, 9), ("d8", None, 20, 12), ("d9", None, 20, 8)]
TIGHT = "--tight" in sys.argv
if TIGHT:
    DONORS[:2] = [(name, nat, mbit, 12) for name, nat, mbit, _ in DONORS[:2]]
STAGED, MIRRORS, LAN = "--staged" in sys.argv, ["m0"] * ("--mirror" in sys.argv), ["d1", "c1", "c5", "c6"] * ("--lan" in sys.argv)
DONORS += [(name, None, 20, 200) for name in MIRRORS]
# name, NAT, settings; the last two have no `serve`
CHATTERS = [("c0", None, {}), ("c1", "cone", {"cache": "6MB"}), ("c2", "symmetric", {"cache": "7MB", "no-idle-fetch": "true"}), ("c3", None, {"cache": "5MB", "memory": "1MB"}),
            ("c4", "cone", {"no-fill": "true", "no-idle-fetch": "true"}), ("c5", None, {"cache": "12MB", "private": "true"}), ("c6", "symmetric", {"no-fill": "true"}),
            ("c7", None, {"cache": "9MB", "no-draft": "true"}), ("r0", None, {"cache": "6MB"}), ("r1", "cone", {})]
SAVERS, MOVERS = ["c0", "c6", "c5"] * ("--contexts" in sys.argv), ["c1", "c7", "r0"] * ("--move" in sys.argv)
WORDS = "and the lord said unto him behold king house people land sea fish bread stone who why where Moses David water fire 1 2 7".split()
record, writing, over, errors = [], threading.Lock(), threading.Event(), []


def note(kind, **fields):
    with writing:
        record.append(dict(fields, kind=kind, t=time.time()))


def thread(work, *args):
    def guarded():
        try:
            work(*args)
        except Exception:
            errors.append(traceback.format_exc())
            print(errors[-1], file=sys.stderr)
    t = threading.Thread(target=guarded, daemon=True)
    t.start()
    return t


def with_joining_template(path):
    """Copies a model, with a chat template that takes ¦ for the end of one message and the start of the next. No message can spell those tokens."""
    data, key = open(path, "rb").read(), b"tokenizer.chat_template"
    at = data.index(key) + len(key) + 4
    added = "{% set messages = [{'role': 'user', 'content': messages[0].content.replace('¦', '<|im_end|><|im_start|>')}]".encode().ljust(254) + b"%}"  # 256 bytes keep the weights aligned.
    length = int.from_bytes(data[at:at + 8], "little") + len(added)
    with open(f"{path}.joining.gguf", "wb") as copy:
        copy.write(data[:at] + length.to_bytes(8, "little") + added + data[at + 8:])
    return copy.name


class Storm:
    def __init__(self, world):
        self.world, self.rng, self.files, self.weights = world, random.Random(SEED), {}, {}
        self.old_talks, self.staged = {}, []
        self.prompts = [" ".join(self.rng.choices(WORDS, k=self.rng.choice([1, 3, 6, 20]))) for _ in range(60)]
        self.stories = [" ".join(random.Random(f"{SEED}story{i}").choices(WORDS, k=450)) for i in range(3)]
        self.unfinished_moves = {}
        self.calm, self.watching, self.names, self.signing, self.disks = threading.Event(), True, {}, threading.RLock(), {}

    # Setting up

    def make_models(self):
        """Three models, with three versions each, of which two share most slices. A swarm of its own publishes all nine, for the references."""
        d, ref = self.world.dir, self.ref
        for name, shape in (("synth", "--layers 8 --experts 30 --hot-share 0.6"), ("big", "--layers 2 --experts 5 --slice 600kB --top-k 1 --hot-share 0.5")):
            for n in (0, 1):
                ref.do("generate", f"{d}/{name}{n}.gguf", "--seed", n + 1, *shape.split(), check=True)
            lib.altered(f"{d}/{name}0.gguf", f"{d}/{name}2.gguf", 0.6, 0.9)
        lib.altered(f"{d}/synth0.gguf", f"{d}/synth3.gguf", 0.2, 0.95)  # Only the thief publishes this one.
        lib.altered(f"{d}/synth1.gguf", f"{d}/synth4.gguf", 0.5, 0.9)  # This one is only ever staged.
        shutil.copy(lib.FLEDGLING, f"{d}/fl0.gguf")
        lib.altered(lib.FLEDGLING, f"{d}/fl1.gguf", 0.36, 0.54), lib.altered(lib.FLEDGLING, f"{d}/fl2.gguf", 0.81, 0.99)
        ref.do("init", f"127.0.0.1:{PORT}", check=True)
        for name in ("synth", "big", "fl"):
            for n in range(3 + (name == "synth") * (1 + STAGED)):
                path = f"{d}/{name}{n}.gguf"
                manifest = json.loads(ref.do("publish", path, "--name", name, "--no-profile", "--json", check=True).stdout)["manifest"]
                slices, version = lib.slices_of(f"{ref.dir}/operator/models/{manifest}.manifest", path), f"{name}@{manifest[:12]}"
                self.files[version] = path
                self.weights.update({s[0]: s[3] for s in slices})
                note("version", version=version, stolen=n == 3, slices=[s[:3] for s in slices], sha=hashlib.sha256(open(path, "rb").read()).hexdigest())

    def set_up(self):
        w = self.world
        self.host, self.second, self.ref = w.node("host", mbit=60), w.node("t2", mbit=60), w.node("ref")
        self.make_models()
        self.disks["host"] = lib.Disk(w, self.host.dir)
        self.host.do("init", f"{self.host.ip}:{PORT}", check=True)
        for name in ("synth", "big", "fl"):
            self.publish(name, 0)
        for n in w.nodes.values():
            n.settings, n.busy, n.expected, n.backup, n.gate = None, threading.Lock(), False, None, threading.Event()
        self.start(self.host, "host")
        self.second.invite = self.host.do("invite", check=True).stdout.strip()
        tracker = self.start(self.second, "tracker", "--listen", f":{PORT}")
        self.operate("trackers", "--add", f"{tracker['id']}@{self.second.ip}:{PORT}")
        self.third = lib.add_tracker(w, self.host, "t3", liar=True)
        self.operate("ban")
        invite = self.second.invite = self.host.do("invite", check=True).stdout.strip()
        note("trust", trust=TRUST)
        if TRUST == "everyone":
            self.operate("enrol", "--everyone")
        enrolled = {name: self.operate("enrol", name).stdout.strip() if TRUST == "enrolled" else invite for name, *_ in DONORS[:8]}
        enrolled["d8"] = enrolled["d7"]  # Two machines share one invite, and d9 has the public one.
        enrolled |= {name: self.operate("invite", name).stdout.strip() for name in ("c1", "c2", "c3", "c6")}
        self.tickets = {name: name for name in enrolled}
        self.thief, self.liars = w.node("thief"), [w.node(name) for name in ("corrupt", "boast", "stall") if TRUST == "enrolled"]
        lib.sh(f"go build -C {os.environ.get('KESTREL_SRC', '.')} -o {w.dir}/liar ./test/checker/liar")
        for n in self.liars:
            n.invite = invite
        self.donors, self.chatters = [w.node(n, nat, mbit) for n, nat, mbit, _ in DONORS], [w.node(n, nat, 20) for n, nat, _ in CHATTERS]
        if LAN:
            w.lan([w.nodes[name] for name in LAN])
        self.watcher = w.node("eye")
        self.watcher.invite = invite
        for n, settings in zip(self.donors + self.chatters, [{"disk": f"{d[3]}MB"} for d in DONORS] + [{k: v for k, v in c[2].items() if k != "cache" or not CONTROL} for c in CHATTERS]):
            n.settings, n.invite = dict(settings, threads="1", listen=f":{PORT}", context="1024"), enrolled.get(n.name, invite)
            if n.name in MIRRORS:
                n.settings["mirror"] = "true"
            if n.name in SAVERS:
                n.settings["saved-contexts"] = "20MB"
            if n.name in ON_DISKS:
                self.disks[n.name] = lib.Disk(w, n.dir)
            n.busy, n.expected, n.backup, n.gate, n.commands, n.turns = threading.Lock(), False, None, threading.Event(), set(), []
            n.gate.set()
            self.configure(n)
            note("node", node=n.name, nat=n.nat, lan=n.name in LAN, settings=dict(n.settings))
        self.threads = [thread(self.watch_disks), thread(self.watch_status), *[thread(self.watch_health, n) for n in (self.host, self.second)], thread(self.watch_exits), thread(self.watch_machine)]
        for n in self.donors:
            self.start(n, "donate")
        for n in self.chatters[:-2]:
            self.start(n, "serve")
        lib.wait_for("three copies", lambda: self.has_three_copies(), 150)

    def has_three_copies(self):
        last = next((e for e in reversed(record) if e["kind"] == "status" and e["got"]), None)
        return last and last["got"]["ready"] and all(m["least_copies"] >= 3 for m in last["got"]["models"])

    def configure(self, n):
        if n.settings:
            os.makedirs(n.dir, exist_ok=True)
            open(f"{n.dir}/config.toml", "w").write("".join(f'{k} = "{v}"\n' for k, v in n.settings.items()))
            self.sync(n)

    def sync(self, n):
        if n.name in self.disks:
            self.disks[n.name].sync()

    def start(self, n, *args):
        note("starting", node=n.name)
        for attempt in range(40):
            if said := n.start(*args):
                n.expected = True
                note("up", node=n.name, id=said["id"])
                return said
            n.process.wait()
            note("refused", node=n.name, said=open(n.log).read()[-300:])
            time.sleep(0.5)
        raise lib.SetUp(f"{n.name} does not start")

    def stop(self, n, how):
        n.expected = False
        note("down", node=n.name, how=how.name)
        began, code = time.time(), n.stop(how)
        note("gone", node=n.name, how=how.name, took=time.time() - began, code=code)

    # Watching

    def watch_exits(self):
        while self.watching:
            for n in self.world.nodes.values():
                process = n.process
                if getattr(n, "expected", False) and process.poll() is not None and n.expected and n.process is process:
                    n.expected = False
                    note("exit", node=n.name, code=process.returncode, said=open(n.log).read()[-3000:])
            time.sleep(0.5)

    def watch_machine(self):
        """Notes how short of CPU this machine is, so that a reader can tell a slow machine from a slow swarm."""
        ticks = lambda: [sum(int(line.split()[i]) for line in open("/proc/stat") if line.split()[0] in {f"cpu{c}" for c in os.sched_getaffinity(0)}) for i in range(1, 9)]
        while self.watching:
            before, _ = ticks(), time.sleep(5)
            spent = [b - a for a, b in zip(before, ticks())]
            note("machine", idle=round(spent[3] / sum(spent), 2), stolen=round(spent[7] / sum(spent), 2))

    def watch_disks(self):
        """Twice a second, notes which slice files came and went in every store, and compares each new one with the GGUF file."""
        stores = [(n, "donor") for n in self.donors] + [(n, "chatter") for n in self.chatters + self.donors]
        before, looked = {}, {}
        while self.watching:
            began = time.time()
            for n, role in stores:
                if getattr(n, "dark", False):
                    continue
                folder, old, at = f"{n.dir}/{role}/slices", before.get((n, role), set()), time.time()
                try:
                    now = {name for name in os.listdir(folder) if "." not in name}
                except OSError:
                    now = set()
                wrong = []
                for name in now - old:
                    with contextlib.suppress(OSError), open(f"{folder}/{name}", "rb") as f:
                        if hashlib.sha256(f.read(int(name.split("-")[1]))).hexdigest()[:16] != self.weights.get(name[:12]):
                            wrong.append(name[:12])
                if getattr(n, "dark", False):
                    continue
                if now != old:
                    note("disk", node=n.name, role=role, since=looked.get((n, role), at), came=[x[:12] for x in now - old], went=[x[:12] for x in old - now], wrong=wrong)
                before[n, role], looked[n, role] = now, at
            time.sleep(max(0.1, 0.5 - (time.time() - began)))

    def watch_status(self):
        while self.watching:
            began, done = time.time(), self.watcher.do("status", "--json", limit=60)
            got = json.loads(done.stdout) if done.returncode == 0 else None
            for m in (got or {}).get("models") or []:
                m["risks"] = (m["risks"] or [])[:3]
            note("status", began=began, got=got, code=done.returncode, said=done.stderr[-300:])
            time.sleep(2)

    def metrics(self, n):
        return re.findall(r"^kestrel_(catalog_version|model_least_copies|model_slices_at_risk|relayed_bytes_total|sent_bytes_total|swarm_suspects|swarm_donors)\{(.*)\} (.*)", n.get("/metrics")[1], re.M)

    def watch_health(self, n):
        while self.watching:
            began, (status, body) = time.time(), n.get("/healthz")
            note("health", node=n.name, began=began, status=status, body=body, metrics=[m for m in self.metrics(n) if m[2] != "0" or m[0] != "model_slices_at_risk"] if status else [])
            time.sleep(1)

    # The load

    def command(self, n, *args, **more):
        began, children = time.time(), []
        def started(child):
            children.append(child), n.commands.add(child)
        done = n.do(*args, started=started)
        n.commands.discard(children[0])
        if args[0] == "export" and os.path.exists(args[2]):
            more["sha"] = hashlib.sha256(open(args[2], "rb").read()).hexdigest()
            if "--move" not in args:
                os.remove(args[2])
        logits = re.findall(r"logits=(\w+)", done.stderr)
        said = "\n".join(line for line in done.stderr.splitlines() if not line.startswith("time="))
        if done.returncode and "-v" in args:
            open(n.log, "a").write(done.stderr)
        note("command", node=n.name, args=[str(a) for a in args], began=began, code=done.returncode, out=done.stdout, said=said[-20000 if done.returncode == "hung" else -1500:], logits=logits, **more)
        return done

    def pick_model(self, n, rng):
        known = sorted(self.names.get(n.name, ()))
        return rng.choice(known) if known and rng.random() < 0.12 else rng.choice(["synth", "synth", "fl", "fl", "big"])

    def converse(self, n, rng):
        api, model, messages = rng.choice(["openai", "responses", "anthropic", "ollama"] * 2 + ["generate"]), self.pick_model(n, rng), []
        talk, previous, chained = f"{n.name}-{rng.getrandbits(40):x}", None, rng.random() < 0.5
        turns = 1 if api == "generate" else rng.choice([1, 1, 1, 2, 3])
        first, old = 0, self.old_talks.setdefault(n.name, [])
        if len(old) > 3 and rng.random() < 0.25:  # An old conversation is taken up again, perhaps by another API.
            talk, model, messages = old.pop(rng.randrange(len(old) // 2))
            api, first, turns, chained = rng.choice(["openai", "responses", "anthropic", "ollama"]), 1, 2, False
        for turn in range(first, turns):
            # Each conversation of several turns has words of its own, so that the node cannot take it for another.
            messages = messages + [user(rng.choice(self.prompts) + (f" {rng.getrandbits(24)}" if turns > 1 and not turn else ""))]
            stream, tokens = rng.random() < 0.55, rng.choice([6, 16])
            enough = rng.randint(4, 12) if stream and rng.random() < 0.08 else None
            while turn and not n.gate.is_set() and not over.wait(0.3):  # The conversation goes on after a restart.
                pass
            began = time.time()
            got = n.post(*lib.request(api, model, messages, tokens, stream, previous if chained else None), enough=enough)
            note("turn", node=n.name, began=began, api=api, stream=stream, model=model, messages=messages, tokens=tokens, talk=talk, chained=bool(chained and previous), **got)
            seen = lib.parse(api, stream, got)
            if seen["done"]:
                self.names.setdefault(n.name, set()).add(seen["version"])
                if not turn:
                    n.turns.append((seen["version"], messages[0]["content"], tokens))
            elif got["broke"] != "abandoned" or not seen["text"].strip():
                return over.wait(1)
            messages, previous = messages + [dict(role="assistant", content=seen["text"])], seen["id"] if seen["done"] else None
            if turn + 1 == turns > 1 and len(messages) < 6 and "@" not in model:
                old.append((talk, model, messages))
            if turn + 1 < turns and over.wait(rng.choice([0.2, 0.5, 1, 8, 15])):
                return

    def ask_at_length(self, n, rng, story=None):
        """Asks about a story that is long enough for its context to be saved."""
        story, question = (rng.randrange(len(self.stories)), rng.choice(self.prompts[:4])) if story is None else (story, self.prompts[0])
        began, messages = time.time(), [user(f"{self.stories[story]} {question}")]
        got = n.post(*lib.request("openai", "fl", messages, 6, False))
        note("turn", node=n.name, began=began, api="openai", stream=False, model="fl", messages=messages, tokens=6, talk=f"{n.name}-{rng.getrandbits(40):x}", chained=False, story=story, **got)

    def resume_trial(self, n, rng):
        """A chatter is killed between two askings of one question."""
        self.ask_at_length(n, rng, 0)
        time.sleep(3)
        self.restart(n, rng, 0, disk="same", how=signal.SIGKILL)
        self.ask_at_length(n, rng, 0)

    def export_by_moving(self, n, name, rng):
        """Moves a model into a new file, or goes on with a move that failed. With no `serve`, it then chats offline from that file."""
        name, path = self.unfinished_moves.pop(n.name, (name, f"{self.world.dir}/{n.name}-{rng.getrandbits(32)}.moved"))
        again = os.path.exists(path)
        done = self.command(n, "export", name, path, "--move", "--json", again=again)
        if done.returncode and not again:
            self.unfinished_moves[n.name] = name, path
        elif not done.returncode and not n.process:
            moved = json.loads(done.stdout)
            self.run(n, f"{name}@{moved.get('model', moved)['version']}", rng.choice(self.prompts), 16, "--offline", trial=True, moved=True)

    def run(self, n, model, prompt, tokens, *flags, **more):
        return self.command(n, "run", model, prompt, "--max-tokens", tokens, "-v", *flags, **more)

    def use_commands(self, n, rng):
        model, what = self.pick_model(n, rng), rng.choices(["run", "list", "pull", "all", "export", "rm", "rm-old", "status", "show"], [14, 3, 1, 1.5, 1.5, 2.5, 0.5, 0.5, 0.5])[0]
        name = model.split("@")[0]
        if what == "run" and n.name in MOVERS and rng.random() < 0.3:
            self.export_by_moving(n, name, rng)
        elif what == "run" and n.name in ("c3", "c7") and rng.random() < 0.15:
            self.command(n, "import", name, f"{self.world.dir}/{name}{rng.randrange(3)}.gguf", "--json")
        elif what == "run":
            self.run(n, model, rng.choice(self.prompts), rng.choice([6, 16]))
        elif what == "list":
            done = self.command(n, "list", "--json")
            listed = json.loads(done.stdout) if done.returncode == 0 and not CONTROL else {}
            self.names[n.name] = {f"{m['name']}@{m['version']}" for m in (listed.get("models") or []) + (listed.get("retired") or [])}
        elif what == "export":
            self.command(n, "export", model, f"{self.world.dir}/{n.name}-{rng.getrandbits(32)}.out", "--json")
        else:
            self.command(n, *{"pull": ["pull", name], "all": ["pull", name, "--all"], "rm": ["rm", name], "rm-old": ["rm", "--withdrawn"], "status": ["status"], "show": ["show", model]}[what], "--json")

    def ask_for_staged(self, n, rng):
        """Looks for a staged version in the API's lists, and asks for it by its full name."""
        for version in self.staged:
            began, lists = time.time(), [n.get(path, 20) for path in ("/v1/models", "/api/tags")]
            got = n.chat(version, [user(rng.choice(self.prompts))], api=rng.choice(["openai", "responses", "anthropic", "ollama"]), limit=20)
            note("asked for staged", node=n.name, began=began, version=version, lists=lists, status=got["status"], text=got["text"], error=got["error"])

    def client(self, n, work, pause, label):
        rng = random.Random(f"{SEED}{n.name}{label}")
        while not over.wait(rng.expovariate(1 / pause)):
            if n.gate.is_set():
                work(n, rng)

    # The operator

    def operate(self, *args, by=None):
        with self.signing:
            began, done = time.time(), (by or self.host).do(*args)
            done.catalog = self.note_catalog(by or self.host, args, began, done)
        return done

    def note_catalog(self, by, args, began, done):
        """Notes the folder's catalogue, and the interim one that the command may have signed for the swarm while the seed is away."""
        def read(path):
            with open(path) as f:
                return json.loads(base64.b64decode(json.load(f)["payload"]))
        listed = lambda c, part="models": {m["name"]: f"{m['name']}@{m['manifest'][:12]}" for m in c.get(part) or []}
        catalog, history = read(f"{by.dir}/operator/catalog.json"), f"{by.dir}/operator/history"
        if "keeps the earlier version" in done.stderr:
            for name in os.listdir(history):
                with contextlib.suppress(ValueError, KeyError, TypeError):  # Not every file there is a catalogue.
                    if (c := read(f"{history}/{name}"))["version"] == catalog["version"] - 1:
                        note("interim", by=by.name, args=list(args), began=began, catalog=c["version"], listed=listed(c), staged=listed(c, "staged"))
        self.staged = list(listed(catalog, "staged").values())
        note("operator", by=by.name, access=catalog.get("access", {}), args=list(args), began=began, code=done.returncode, out=done.stdout, said=done.stderr[-600:], catalog=catalog["version"],
             discards=catalog.get("discard_in") == catalog["version"], listed=listed(catalog), staged=listed(catalog, "staged"), described={m["name"]: m.get("description") for m in catalog.get("models") or []})
        return catalog["version"] - ("keeps the earlier version" in done.stderr)  # The first version that has the change.

    def link(self, name, n):
        return f"{self.world.dir}/{name}{n}.published.gguf"

    def version(self, name, n):
        return next(v for v, path in self.files.items() if path == f"{self.world.dir}/{name}{n}.gguf")

    def publish(self, name, n, *flags):
        """Publishes a link to a version's file."""
        if not os.path.exists(self.link(name, n)):
            note("file", version=self.version(name, n), there=True)
            os.link(self.files[self.version(name, n)], self.link(name, n))
        self.operate("publish", self.link(name, n), "--name", name, "--json", *flags)
        if "--staged" not in flags:
            self.delete_replaced(name, n)

    def delete_replaced(self, name, n):
        """The seed proves a retired version while it has the file, so the operator keeps only those of version 2."""
        for k in {0, 1} - {n}:
            if os.path.exists(self.link(name, k)):
                os.remove(self.link(name, k))
                note("file", version=self.version(name, k), there=False)

    def stage(self, name, n, rng):
        """Stages a version and releases it. Before and after, the version that is never released is staged, and once in between it is cancelled."""
        self.operate("withdraw", "--staged", "synth")
        self.publish(name, n, "--staged", "--no-profile")
        over.wait(rng.choice([2, 10, 25]))
        self.operate("release", name)
        self.delete_replaced(name, n)
        self.publish("synth", 4, "--staged", "--no-profile")

    def operator(self):
        rng = random.Random(f"{SEED}operator")
        publish = lambda name, n: self.publish(name, n, *["--no-profile"] * rng.randrange(2))
        current = dict(synth=0, big=0, fl=0)
        if STAGED:
            self.publish("synth", 4, "--staged", "--no-profile")
        while not over.wait(rng.uniform(12, 45) / (1 + 2 * TIGHT + STAGED)):
            if self.calm.is_set():
                continue
            name, what = rng.choice(list(current)), rng.choices(["replace", "withdraw", "undo", "describe", "rotate", "theft", "unenrol"], [6, 1, 2, 0.3, 0.5, 2, 2 * (TRUST == "enrolled")])[0]
            other = rng.choice([n for n in range(3) if n != current[name]])
            if STAGED and rng.random() < 0.5:
                self.stage(name, other, rng)
                current[name] = other
            elif what == "theft":
                self.theft(rng)
            elif what == "unenrol":
                name = rng.choice(DONORS[2:8])[0]
                self.operate("enrol", "--remove", name)
                over.wait(rng.choice([1, 5, 20]))
                self.operate("enrol", name)
            elif what == "replace":
                publish(name, other)
                current[name] = other
                if self.host.busy.locked():  # With the seed away, an urgent change goes out in an interim catalogue.
                    self.operate("ban", "192.0.2.0/24"), self.operate("ban", "--lift", "192.0.2.0/24")
            elif what in ("withdraw", "undo"):
                self.operate("withdraw", name) if what == "withdraw" else publish(name, other)
                over.wait(rng.choice([0.3, 3, 20]))
                publish(name, current[name])
            else:
                self.operate(*(["rotate-key"] if what == "rotate" else ["describe", name, "--description", f"words {rng.getrandbits(16)}"]))
            if TIGHT and rng.random() < 0.15:
                self.operate("discard")

    def theft(self, rng):
        """A thief with the signing key replaces a model, and serves it from a seed of his own, until the operator replaces the key."""
        with self.signing:
            shutil.rmtree(self.thief.dir)
            shutil.copytree(f"{self.host.dir}/operator", f"{self.thief.dir}/operator", ignore=shutil.ignore_patterns("root.pem"))
            self.operate("publish", f"{self.world.dir}/synth3.gguf", "--name", "synth", "--json", "--no-profile", by=self.thief)
            self.thief.start("seed", "--advertise", f"{self.thief.ip}:{PORT + 1}", "--listen", f":{PORT + 1}")
            self.operate("ban", "203.0.113.0/24", by=self.thief)
            over.wait(rng.choice([4, 10, 20]))
            self.operate("rotate-key", "--stolen")
        over.wait(10)
        self.thief.stop()

    def lie(self):
        rng = random.Random(f"{SEED}lies")
        for n in self.liars:
            lib.start_other(n, f"{self.world.dir}/liar", "-misbehaviour", n.name, "-disk", str(20 * MB))
        while not over.is_set():
            lies = rng.choice(LIES)
            self.third.tell(lies)
            note("lies", lies=lies)
            over.wait(rng.uniform(10, 35))
        self.third.stop()

    # The faults

    def ban(self, n, rng, seconds):
        with self.signing:
            pass
        with self.fault(n, "cut", way="ban"):
            self.shut_out(n, seconds, self.operate("ban", n.ip))
            note("let in", node=n.name, catalog=self.operate("ban", "--lift", n.ip).catalog)
            time.sleep(10)

    def shut_out(self, n, seconds, order):
        began = time.time()
        over.wait(seconds)
        note("shut out", node=n.name, began=began, catalog=order.catalog, announced="has not reached" not in order.stderr, health=n.get("/healthz"))

    def revoke(self, n, rng, seconds):
        with self.fault(n, "cut", way="ban"):
            self.shut_out(n, seconds, self.operate("invite", "--revoke", self.tickets[n.name]))
            self.tickets[n.name] += "x"
            n.invite = self.operate("invite", self.tickets[n.name]).stdout.strip()
        self.restart(n, rng, 0, disk="same", how=signal.SIGTERM)

    def hurt_disk(self, n, rng, seconds, eio):
        """Cuts the power, or has the disk give EIO for two seconds. Either way the machine then starts again."""
        disk, stored = self.disks[n.name], lambda: {f"{role}/{name}" for role in ("donor", "chatter") for name in lib.slices(n, role)}
        with self.signing if n is self.host else contextlib.nullcontext(), self.fault(n, "restart", disk="same", hurt="eio" if eio else "power"):
            if eio:
                disk.forget_cache()
            old = stored()
            time.sleep(2)  # A slice that has had its name for this long has been synced, and may have been reported.
            n.dark, n.expected, log_at = True, False, os.path.getsize(n.log) if os.path.exists(n.log) else 0
            if eio:
                old &= stored()
                with disk.failing():
                    time.sleep(2)
            else:
                if n.process:
                    n.send(signal.SIGSTOP)
                self.send([child.pid for child in list(getattr(n, "commands", ()))], signal.SIGSTOP)
                old &= stored()
                disk.lose_power()
            self.end_commands(n)
            if n.process:
                self.stop(n, signal.SIGKILL)
            disk.remount()
            blamed = set(re.findall(r"slice=(\w{12})\w* .*input/output error", open(n.log, errors="replace").read()[log_at:])) if eio and n.process else None
            lost = [x for x in old - stored() if not eio or x.split("/")[1][:12] in (blamed or ()) or TRUST == "default" and x.startswith("donor/")]
            note("hurt", node=n.name, eio=eio, had=len(old), lost=lost)
            n.dark = False
            time.sleep(1.2)
            if n.settings and not eio:
                for version, prompt, tokens in n.turns[-4:-2]:
                    self.run(n, version, prompt, tokens, "--offline", trial=True)
            over.wait(min(seconds, 10) if n is self.host else seconds)
            if n.process:
                self.start(n)
            n.gate.set()

    def fill(self, n, rng, seconds):
        """Something else fills the disk to its last byte."""
        with self.fault(n, "full"):
            with open(f"{n.dir}/filler", "wb") as f:
                size, step = 0, 1 << 30
                while step >= 4096:
                    try:
                        os.posix_fallocate(f.fileno(), size, step)
                        size += step
                    except OSError:
                        step //= 2
            over.wait(seconds)
            os.remove(f"{n.dir}/filler")
            self.sync(n)

    def hang(self, n, rng, seconds):
        """Every write to the disk blocks, while reads go on."""
        with self.fault(n, "hang"):
            lib.sh(f"fsfreeze -f {n.dir}")
            try:
                over.wait(seconds)
            finally:
                lib.sh(f"fsfreeze -u {n.dir}")

    def power_cut(self, n, rng, seconds):
        self.hurt_disk(n, rng, seconds, eio=False)

    def eio(self, n, rng, seconds):
        self.hurt_disk(n, rng, seconds, eio=True)

    @contextlib.contextmanager
    def fault(self, n, what, **more):
        began = time.time()
        note("fault", node=n.name, what=what, **more)
        try:
            yield
        finally:
            note("mended", node=n.name, what=what, began=began, **more)

    def stores(self, n):
        return [part for part in ("donor", "chatter", "tracker", "seed") if os.path.isdir(f"{n.dir}/{part}")]

    def end_commands(self, n):
        """The machine goes down, and its commands with it."""
        if n.settings:
            n.gate.clear()
            time.sleep(0.05)
            for child in list(n.commands):
                with contextlib.suppress(OSError):
                    if child.poll() is None:
                        child.kill()
            time.sleep(0.1)

    def restart(self, n, rng, seconds, disk=None, how=None):
        disk = disk or rng.choices(["same", "old", "empty", "no slices"], [5, 3 if n.backup else 0, 1.5, 1 if n.settings else 0])[0]
        with self.fault(n, "restart", disk=disk):
            self.end_commands(n)
            if n.process:
                self.stop(n, how or rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            if n.settings and n.turns and disk == "same" and not self.calm.is_set():
                for version, prompt, tokens in n.turns[-2:]:
                    self.run(n, version, prompt, tokens, "--offline", trial=True)
                    self.run(n, version.split("@")[0], prompt, tokens, "--offline", trial=True)
            time.sleep(0.6)
            if disk != "same":
                note("tamper", node=n.name, disk=disk)
                self.names.pop(n.name, None)
                for part in self.stores(n):
                    gone = f"{part}/slices" if disk == "no slices" else part if n.settings else f"{part}/library"
                    shutil.rmtree(f"{n.dir}/{gone}", ignore_errors=True)
                if disk == "old":
                    shutil.copytree(n.backup, f"{n.dir}.new")
                    for part in os.listdir(f"{n.dir}.new"):
                        shutil.rmtree(f"{n.dir}/{part}", ignore_errors=True)
                        shutil.move(f"{n.dir}.new/{part}", f"{n.dir}/{part}")
                    os.rmdir(f"{n.dir}.new")
                self.sync(n)
                time.sleep(1.2)
                note("tampered", node=n.name, disk=disk)
            elif not n.backup or rng.random() < 0.3:
                self.back_up(n)
            over.wait(seconds)
            if n.process:
                self.start(n)
            n.gate.set()

    def back_up(self, n):
        n.backup = f"{n.dir}.old"
        shutil.rmtree(n.backup, ignore_errors=True)
        os.makedirs(n.backup)
        for part in self.stores(n):
            subprocess.run(["cp", "-rp", f"{n.dir}/{part}", n.backup], capture_output=True)  # Files may go meanwhile. Copying in Python would hold up the watchers.

    def freeze(self, n, rng, seconds):
        if n.process:
            whole = rng.random() < 0.5  # As when a virtual machine is paused, llama.cpp's process stops too.
            with self.fault(n, "freeze", whole=whole):
                n.send(signal.SIGSTOP)
                children = n.children() * whole
                self.send(children, signal.SIGSTOP)
                over.wait(seconds)
                self.send(children, signal.SIGCONT)
                n.send(signal.SIGCONT)

    def send(self, children, which):
        for pid in children:
            with contextlib.suppress(OSError):
                os.kill(pid, which)

    def kill_engine(self, n, rng, seconds):
        if n.process:
            with self.fault(n, "engine"):
                self.send(n.children(), signal.SIGKILL)
                time.sleep(0.2)

    def move(self, n, rng, seconds):
        with self.fault(n, "cut", way="move"):
            n.move()

    def rot(self, n, rng, seconds):
        folder = f"{n.dir}/chatter/slices"
        names = [x for x in os.listdir(folder) if "." not in x]
        names = rng.sample(names, min(len(names), rng.choice([3, 30, 300])))
        with self.fault(n, "rot", slices=[x[:12] for x in names]):
            for name in names:
                with contextlib.suppress(OSError), open(f"{folder}/{name}", "r+b") as f:
                    rng.choice([lambda: f.write(b"rot!"), lambda: f.truncate(100), lambda: os.remove(f.name)])()

    def cut(self, n, rng, seconds, way=None):
        way = way or rng.choice(["both", "both", "in", "out", "host", "trackers", "udp", "loss"] if n.settings else ["both", "in", "out"] + ["host"] * (n is self.second))
        others = [self.host] + [self.second] * (way == "trackers")
        rules = {"both": [(n, None), (None, n)], "in": [(None, n)], "out": [(n, None)],
                 "udp": [(n, None, "meta l4proto udp")], "loss": [(n, None, "numgen random mod 100 < 5"), (None, n, "numgen random mod 100 < 5")]}.get(way) or [(n, o) for o in others] + [(o, n) for o in others]
        with self.fault(n, "cut", way=way):
            self.world.filter(add=rules)
            over.wait(seconds)
            self.world.filter(remove=rules)

    def pause(self, n, rng, seconds):
        with self.fault(n, "pause"):
            self.command(n, "pause")
            over.wait(min(seconds, 30))
            for attempt in range(5):
                if self.command(n, "resume").returncode == 0:
                    break

    def resize(self, n, rng, seconds):
        key = "disk" if n in self.donors else "cache"
        usual = n.settings.get(key, "100MB")
        for size in (f"{max(5, int(usual[:-2]) // 2)}MB" if key == "disk" else "5MB", usual):
            note("cap", node=n.name, key=key, bytes=int(size[:-2]) * MB)
            self.command(n, "config", key, size)
            if size != usual:
                over.wait(75)

    def leave(self, n, rng, seconds):
        with self.fault(n, "leave"):
            n.gate.clear()
            n.expected = False
            note("down", node=n.name, how="leave")
            done = self.command(n, "leave")
            self.stop(n, signal.SIGKILL)
            time.sleep(1.2)
            note("left", node=n.name, code=done.returncode)
            over.wait(min(seconds, 20))
            self.configure(n)
            if done.returncode:  # Otherwise the donor would go on leaving.
                n.do("config", "disk", n.settings["disk"], check=True)
            self.start(n)
            n.gate.set()

    def strike(self, n, fault, *args, **more):
        if n.busy.acquire(blocking=False):
            rng = random.Random(self.rng.random())
            def work():
                try:
                    fault(n, rng, *args, **more)
                finally:
                    n.busy.release()
            self.faults.append(thread(work))

    def blow(self, seconds):
        """Random faults, several at a time. Each stretch also freezes or cuts off some nodes for over 60 s, and if it is long enough for over 3 minutes."""
        rng, end = self.rng, time.time() + seconds
        if seconds >= 200:
            for n in (rng.choice([self.host, self.second] + self.donors[:3]), rng.choice(self.donors), rng.choice(self.chatters[:-2])):
                self.strike(n, rng.choice([self.freeze, self.freeze, self.cut]), rng.uniform(185, 200))
        while time.time() < end - 5:
            n = rng.choice([self.host, self.second] * 2 + self.donors + self.chatters)
            kinds = [self.restart] * 4 + [self.freeze] * 2 + [self.cut] * 3 + [self.pause, self.resize, self.move] * bool(n.settings) + [self.leave] * (n in self.donors)
            kinds += [self.kill_engine] * (n in self.chatters) + [self.rot] * 2 * (n.name in ("c1", "c2", "c3", "c5", "c6", "c7"))
            # A ban names a public address, which a machine does not use on its LAN.
            kinds += [self.ban] * 2 * bool(n.settings and n.name not in LAN) + [self.revoke] * 3 * (n.name in ("c1", "c2", "c3", "c6"))
            kinds += ([self.power_cut] * 7 + [self.eio] * 2 * ("--no-eio" not in sys.argv and n is not self.host)) * (n.name in self.disks)
            kinds += [self.hang] * 8 * (n.name in ("d2", "d3", "d6")) + [self.leave, self.resize] * 3 * (n in self.donors)
            kinds += [self.fill] * 6 * bool(n.name in self.disks and n.settings)
            kind, length = rng.choice(kinds), min(rng.choice([0.5, 2, 4, 9, 9, 17, 17, 30, 30, 45, 70, 85]), end - time.time())
            if kind != self.resize or end - time.time() > 60:
                self.strike(n, kind, length)
            time.sleep(rng.expovariate(1 / 3))
        for t in self.faults:
            t.join()

    def repair_trial(self):
        """When the swarm has come to rest, two donors die, and nothing else happens for 40 s."""
        self.calm.set()
        time.sleep(30)
        with contextlib.suppress(lib.SetUp):
            lib.wait_for("rest", self.has_three_copies, 60)
        for n in self.rng.sample(self.donors[2:], 1) + self.rng.sample(self.donors, 1):
            self.strike(n, self.restart, 40, disk="same", how=signal.SIGKILL)
        for t in self.faults:
            t.join()
        self.calm.clear()

    # The whole

    def rage(self, control):
        serving = self.chatters[:-2]
        clients = [thread(self.client, n, self.converse, 3, k) for n in serving for k in "ab"] + [thread(self.client, n, self.converse, 2, "a") for n in (self.donors[0], self.donors[5])]
        clients += [thread(self.client, n, self.use_commands, 8 if n.process else 4, "c") for n in self.chatters + [self.donors[0], self.donors[5]]]
        clients += [thread(self.client, n, self.ask_for_staged, 6, "s") for n in serving + [self.donors[0], self.donors[-1]] if STAGED]
        clients += [thread(self.client, self.world.nodes[name], self.ask_at_length, 10, "l") for name in SAVERS]
        note("begin")
        self.faults, end = [], time.time() + SECONDS
        if not control:
            clients += [thread(self.operator), thread(self.lie)]
            time.sleep(8)
            for n in [self.host, self.second] + self.donors + self.chatters:
                self.back_up(n)
            while (left := end - time.time()) > 20:
                self.blow(min(left, 230))
                if end - time.time() > 90:
                    self.repair_trial()
        time.sleep(max(0, end - time.time()))
        self.calm.set()
        for name in SAVERS:
            self.strike(self.world.nodes[name], self.resume_trial)
        for t in self.faults:
            t.join()
        note("calm")
        time.sleep(45)
        over.set()
        for t in clients:
            t.join()
        if TIGHT:
            self.operate("discard")
        with contextlib.suppress(lib.SetUp):
            time.sleep(8)
            lib.wait_for("rest", self.has_three_copies, 60)
        for n in [self.host, self.second] + self.donors + serving:
            note("final", node=n.name, metrics=self.metrics(n), health=n.get("/healthz"))
        for name in LAN:
            note("lan", node=name, sent=self.world.nodes[name].sent_on_lan())
        for n in serving if SAVERS else ():
            note("contexts", node=n.name, sizes=[os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk(f"{n.dir}/chatter/contexts") for name in names])
        self.alone()
        self.watching = False
        for t in self.threads:
            t.join()

    def alone(self):
        """Two chatters pull everything. The host, the second tracker and two donors die, and empty chatters must still get whole files. Then everybody dies."""
        note("ending")
        whole, empty = [self.chatters[0], self.chatters[-1]], self.chatters[4]
        def kill(nodes):
            for n in nodes:
                note("fault", node=n.name, what="restart", disk="same")
                if n.process and n.expected:
                    self.stop(n, signal.SIGKILL)
        for name in ("synth", "big", "fl"):
            self.command(empty, "rm", name, "--json")
            for n in whole:
                self.command(n, "pull", name, "--all", "--json")
        for n in self.liars + [self.third]:
            if n.process:
                n.stop()
        kill([self.host] + self.rng.sample(self.donors, 2) + [n for n in self.chatters if n is not empty and n.process])
        for name in ("synth", "big", "fl"):
            self.command(empty, "export", name, f"{self.world.dir}/survivor.out", "--json", survivor=True)
        kill([n for n in [self.second, empty] + self.donors if n.expected])
        for n in whole + [empty]:
            for name in ("synth", "big", "fl"):
                self.run(n, name, f"a new prompt {SEED}", 16, "--patience", "3s", trial=True)

    def add_references(self):
        """What the full file replies. Turns after the first go to a node of another swarm, which has imported the whole file."""
        wanted = checker.references_wanted(record)
        ref, names = self.ref, {version: f"m{i}" for i, version in enumerate(self.files)}
        for version, name in names.items():
            ref.do("publish", self.files[version], "--name", name, "--no-profile", check=True)
        ref.start("host", "--new-swarm")
        reader = lib.Node(self.world, "reader", ref.space, None, None)
        reader.invite = ref.do("invite").stdout.strip()
        for version, name in names.items():
            reader.do("import", name, self.files[version], check=True)
        ref.stop()
        reader.start("serve", "--offline")

        joining = {version: with_joining_template(path) for version, path in self.files.items() if version.startswith("fl@")}

        def compute(key):
            version, messages, tokens = json.loads(key)
            if len(messages) > 1 and not version.startswith("fl@"):
                got = reader.chat(names[version], messages, tokens)
                return note("reference", key=key, text=got["text"], logits=None) if got["done"] else errors.append(f"no reference: {got}")
            # This writes the earlier turns in fledgling's chat template, so that no remembered conversation is involved.
            prompt = "¦".join(f"{m['role']}: {m['content']}" for m in messages).removeprefix("user: ")
            done = ref.do("-v", "run", "--file", (joining if len(messages) > 1 else self.files)[version], "--threads", 1, "--context", 1024, "--max-tokens", tokens, "--", prompt, check=True)
            note("reference", key=key, text=done.stdout, logits=(re.findall(r"logits=(\w+)", done.stderr) or [None])[0])
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(compute, wanted))

    def add_logs(self):
        for n in self.world.nodes.values():
            if os.path.exists(n.log):
                text = open(n.log, errors="replace").read()
                found = re.findall(r"^time=(\S+) .*logits=(\w+)", text, re.M)
                note("log", node=n.name, logits=[(datetime.datetime.fromisoformat(t).timestamp(), h) for t, h in found], panics=re.findall(r"^(?:panic:|fatal error:).*", text, re.M))


def script(world, control):
    storm = Storm(world)
    try:
        storm.set_up()
        storm.rage(control)
        storm.add_logs()
        storm.add_references()
    finally:
        if KEEP:
            os.makedirs(KEEP + ".logs", exist_ok=True)
            for n in world.nodes.values():
                with contextlib.suppress(OSError):
                    shutil.copy(n.log, KEEP + ".logs")
            open(KEEP, "w").writelines(json.dumps(e) + "\n" for e in list(record))
    if errors:
        raise lib.SetUp(errors[0])
    return checker.report(json.loads(json.dumps(record)))


if __name__ == "__main__":
    lib.main(script)
