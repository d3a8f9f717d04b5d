# ruff: noqa: B023
# Each function that is made in a loop is called before the loop goes on.
"""The plan "links" of storm.py: slow and distant machines, whose users ask for all that the APIs offer.

Three trackers, a seed, 14 donors, 9 machines with `serve` and 2 with only `run`, each in a namespace with a slow line, about half behind NAT.
Every link has delay and jitter, one model is on a web server, some machines import files, and twelve have disks that fill and lose power."""
import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
import kit
from faults import Faults
from kit import PORT, assistant, net, user

NATS = [None, "cone", None, "symmetric", None, "cone", None]
OPENERS = ["hi", "hello there", "who are you", "tell me of the sea", "why do kestrels hover", "and the king said"]
FOLLOW = ["go on", "thanks", "why", "and then", "say more of Moses"]
WORDS = "lord king house people land sea fish bread stone water fire who why where David 1 2 7".split()
ON_DISKS = "host t2 d0 d2 d3 d6 c0 c1 c3 c5 c8 r1".split()
OLD = "t3 d3 d8 d9 d10 d11 d12 c0 c4".split()  # With --upgrade these begin on 56a64e4b.
LAN = "c2 c4 c5 c7 d1 d8".split()
DONORS = {4: {"max-upload": "2Mbit"}, 5: {"max-upload": "1Mbit"}, 6: dict(mirror="fl"), 7: {"max-download": "3Mbit"}}
SERVERS = {0: {"saved-contexts": "20MB"}, 1: dict(memory="1MB"), 3: {"saved-contexts": "3MB", "memory": "2MB"}, 4: dict(parallel="1"), 5: dict(private=True),
           6: {"no-draft": True, "no-fill": True}, 7: {"saved-contexts": "20MB"}}


def record_of(**fields):
    return dict(type="object", properties=fields, required=list(fields), additionalProperties=False)


SCHEMAS = [record_of(city=dict(type="string", maxLength=12), days=dict(type="integer", minimum=1, maximum=500)), record_of(ok=dict(type="boolean"), kind=dict(type="string", enum=["hawk", "owl", "é t"])),
           record_of(tags=dict(type="array", items=dict(type="string", maxLength=5), minItems=1, maxItems=3), code=dict(type="string", pattern="^[a-f]{2}[0-9]{3}$"))]


class Links(Faults):
    def __init__(self, world, options):
        super().__init__(world, options)
        self.moved = []
        self.chats = ("wide", "fat", "fl", "ag", "web") + ("dn",) * (not options.upgrade)  # 56a64e4b runs no model without experts.
        self.embedders = ("em",) * (not options.upgrade)

    def make_models(self):
        d, ref, seed = self.world.dir, self.ref, self.seed
        for name, shape in (("wide", "--layers 12 --experts 100 --hot-share 0.9"), ("fat", "--layers 3 --experts 6 --slice 800kB --top-k 1 --hot-share 0.97"), ("web", "--layers 4 --experts 16 --slice 90kB")):
            for n in (0, 1):
                ref.do("generate", f"{d}/{name}{n}.gguf", "--seed", seed % 1000 + n, *shape.split(), check=True)
            net.altered(f"{d}/{name}0.gguf", f"{d}/{name}2.gguf", 0.5, 0.53)  # So little differs that replies begin alike.
        shutil.copy(net.FLEDGLING, f"{d}/fl0.gguf")
        net.altered(net.FLEDGLING, f"{d}/fl1.gguf", 0.36, 0.54), net.altered(net.FLEDGLING, f"{d}/fl2.gguf", 0.81, 0.99)
        for n in (0, 1):
            kit.babbler(f"{d}/ag{n}.gguf", list(kit.FAMILIES)[(seed + n) % 4], seed + n)
        net.altered(f"{d}/ag0.gguf", f"{d}/ag2.gguf", 0.5, 0.6)  # Only the logits' last bits differ.
        for name in ("dn", "em"):
            for n in range(3):
                kit.babbler(f"{d}/{name}{n}.gguf", "Qwen3-8B-Q8_0", f"{seed}{name}{n}", experts=0, embeds=name == "em")
        ref.do("init", f"127.0.0.1:{PORT}", check=True)
        for name in self.chats + self.embedders:
            for n in range(3):
                self.add_version(name, f"{d}/{name}{n}.gguf")

    def add(self, name, *args, **more):
        program = os.environ["KESTREL_56A64E4B"] if self.options.upgrade and name in OLD else net.KESTREL
        n = super().add(name, *args, disk="shared" if name in ON_DISKS else None, lan=self.options.lan and name in LAN, program=program, **more)
        kit.delay(self.world, n, ms := random.Random(f"{self.seed}{name}").choice([5, 10, 20, 40, 70]), ms // 5)

        def crosses():
            n.connect(1)
            with net.socket.socket() as s:
                s.settimeout(8)
                return s.connect_ex((n.ip.rsplit(".", 1)[0] + ".1", 9)) == 111
        if not kit.background(crosses)():
            raise kit.SetUp(f"the link of {name} is dead")
        return n

    def set_up(self):
        options, self.ref = self.options, self.world.node("ref")
        self.make_models()
        host = self.host = self.add("host", "host", up=40)
        host.do("init", f"{host.ip}:{PORT}", check=True)
        self.web = self.add("www", "web", up=40)
        for version in self.versions_of("web"):
            os.link(self.files[version], f"{self.web.dir}/{os.path.basename(self.files[version])}")
        self.url = kit.serve_files(self.web)
        for name in self.chats + self.embedders:
            self.operate("publish", self.files[self.version(name, 0)], "--name", name)
        self.start(host, "host")
        self.trackers = [host]
        self.add_tracker("t2", up=40), self.add_tracker("t3", up=40)
        invite = host.do("invite", check=True).stdout.strip()
        for t in self.trackers[1:]:
            t.invite = invite
        if options.trust == "everyone":
            self.operate("enrol", "--everyone")

        def donor(i):
            own = self.operate("enrol", f"d{i}").stdout.strip() if options.trust == "enrolled" else invite
            return self.add(f"d{i}", "donor", NATS[i % 7], 10, 40, own, dict(disk=f"{options.disk_mb}MB", threads="1") | DONORS.get(i, {}))

        def server(i):
            cache = dict(cache=["9MB", "14MB", "30MB"][i % 3]) if options.small_caches or i >= 7 else {}
            return self.add(f"c{i}", "serve", NATS[(i + 1) % 7], 5, [6, 12, 20][i % 3], invite, dict(threads="1") | cache | SERVERS.get(i, {}))
        self.donors, self.servers = [donor(i) for i in range(14)], [server(i) for i in range(9)]
        self.runners = [self.add(f"r{i}", "run", NATS[i], 5, 12, invite, dict(threads="1")) for i in range(2)]
        self.eye = self.add("eye", "eye", invite=invite)
        if options.lan:
            self.world.lan([self.world.nodes[name] for name in LAN])
        self.watchers.append(self.thread(self.watch_delay))
        self.launch(self.servers + self.runners + self.donors[:2], 240)

    def watch_delay(self):
        self.eye.connect(1)
        while self.watching:
            with contextlib.suppress(OSError), net.socket.socket() as s:
                s.settimeout(0.9)
                began, _ = time.time(), s.connect((self.web.ip, PORT + 2))
                self.note("round trip", ms=round(1000 * (time.time() - began)))
            time.sleep(3)

    # The clients

    def prompt(self, rng):
        return rng.choice(OPENERS) if rng.random() < 0.5 else " ".join(rng.choices(WORDS, k=rng.choice([2, 5, 30])))

    def sampling(self, rng):
        options = dict(top_p=0.8, top_k=5, min_p=0.1, typical_p=0.9, repeat_penalty=1.3, presence_penalty=0.7, frequency_penalty=0.5)
        return dict(seed=rng.randrange(3), sampling=dict(rng.sample(sorted(options.items()), rng.randrange(3)), temperature=rng.choice([0, 0.05, 0.3, 0.7, 1, 1.5, 2])))

    def converse(self, n, rng):
        model, messages, talk, began_with = rng.choice(["wide"] * 3 + ["fat", "fl", "fl", "web", "web"]), [], f"{n.name}-{rng.getrandbits(32):x}", None
        if n.names and rng.random() < 0.1:
            model = rng.choice(sorted(n.names))
        if rng.random() < 0.2:
            messages = [dict(role="system", content="Be brief.")]
        if len(n.talks) > 4 and rng.random() < 0.3:
            model, messages, talk, began_with = n.talks.pop(rng.randrange(len(n.talks)))
        for _ in range(rng.choice([1, 1, 2, 3])):
            first = not began_with
            api = rng.choice(kit.APIS + ("generate", "completions") * first * (len(messages) == 0 and rng.random() < 0.4))
            asked = messages + [user(self.prompt(rng) if first else rng.choice(FOLLOW))]
            stream, tokens = rng.random() < 0.7, rng.choice([5, 40, 40] + [300, 300] * ("cache" not in n.settings) if not model.startswith("fl") else [4, 30, 30])
            self.await_user(n)
            name = began_with.replace("@", "~") if began_with and "@" not in model and rng.random() < 0.15 else model
            more = dict(keep_alive=0) if api in ("ollama", "openai") and rng.random() < 0.1 else {}
            extra = self.sampling(rng) if api in ("openai", "ollama", "generate", "completions") and model.startswith("fl") and rng.random() < 0.4 else None
            seen = self.turn(n, name, asked, tokens, api, stream, talk, rng.randint(1500, 9000) if stream and rng.random() < 0.1 else None, extra, **more)
            if api == "completions" or not seen["text"].strip():
                return self.over.wait(0.5)
            if first and seen["whole"] and len(asked) == 1 and not extra:
                n.done.append((seen["version"], asked[0]["content"], tokens))
            messages, began_with = asked + [assistant(seen["text"])], seen["version"]  # A client keeps a reply that broke off, too.
            if self.over.wait(rng.choice([0.1, 0.5, 3, 10])):
                return
        if len(messages) < 8:
            n.talks.append((model, messages, talk, began_with))

    def act(self, n, rng):
        """A program that uses tools, schemas, stop strings, seeds and long documents, on llama.cpp."""
        model, talk, last = rng.choice(["ag", "ag", "ag", "fl"] + ["dn"] * ("dn" in self.chats)), f"{n.name}-{rng.getrandbits(32):x}", None
        messages = [dict(role="system", content=" ".join(random.Random(rng.randrange(3)).choices(WORDS, k=rng.choice([3, 3, 150]))))]
        n.jobs = getattr(n, "jobs", [])
        if len(n.jobs) > 2 and rng.random() < 0.4:
            model, messages, talk = n.jobs.pop(rng.randrange(len(n.jobs)))
        if rng.random() < 0.02:
            return self.turn(n, model, [user(" ".join(rng.choices(WORDS, k=4000)))], 5, rng.choice(kit.APIS), rng.random() < 0.5, extra=dict(long=True))
        for _ in range(rng.choice([1, 2, 4])):
            api, kind = rng.choice(kit.APIS), rng.choice(["must", "must", "tools", "schema", "schema", "stop", "plain", "object"])
            extra = dict(think=False) if rng.random() < 0.8 else {}
            extra |= dict(tools={f"tool{i}": s for i, s in enumerate(SCHEMAS[:3 if model == "ag" else 1])}) if kind in ("must", "tools") else {}
            extra |= dict(must=True) if kind == "must" and api != "ollama" else dict(schema=rng.choice(SCHEMAS)) if kind == "schema" else dict(stop=rng.sample(["e", "7", " the", "q"], 2)) if kind == "stop" and api != "responses" else {}
            extra |= self.sampling(rng) if api in ("openai", "ollama") and rng.random() < 0.7 else {}
            extra |= dict(object=True) if kind == "object" and api != "anthropic" else dict(named=rng.choice(list(extra["tools"]))) if extra.get("must") and rng.random() < 0.4 else {}
            asked = messages + [user(self.prompt(rng))] * (messages[-1]["role"] != "tool")
            more = dict(previous_response_id=last["id"]) if api == "responses" and last and last["id"] and last["whole"] and len(last["calls"]) < 1 + (model == "ag") else {}  # fl would see its own spelling of a call, and the reference ours.
            self.await_user(n)
            stream = rng.random() < 0.6
            last = self.turn(n, model, asked, rng.choice([20, 150, 150, 400]), api, stream, talk, rng.randint(1500, 9000) if stream and rng.random() < 0.08 else None, extra, **more)
            if not (last["text"].strip() or last["calls"] or last["thought"].strip()):
                return self.over.wait(0.5)
            calls = [dict(id=i, type="function", function=dict(name=name, arguments=json.dumps(arguments))) for i, name, arguments in last["calls"]]
            messages = asked + [assistant(last["text"]) | (dict(tool_calls=calls) if calls else {}) | (dict(reasoning_content=last["thought"]) if last["thought"] else {})]
            messages += [dict(role="tool", tool_call_id=c["id"], content=self.prompt(rng)) for c in calls]
            if self.over.wait(rng.choice([0.1, 0.5, 3])):
                return
        if len(messages) < 9:
            n.jobs.append((model, messages, talk))

    def embed(self, n, rng):
        model = rng.choice(self.embedders)
        if rng.random() < 0.2 and model in self.listed:
            model = self.listed[model].replace("@", "~")
        texts, path = [self.prompt(rng) for _ in range(rng.choice([1, 3, 8]))], rng.choice(["/v1/embeddings", "/api/embed"])
        got = kit.exchange(n, path, dict(model=model, input=texts))
        self.note("vectors", node=n.name, model=model, texts=texts, path=path, **got)
        if (version := kit.vectors_of(got)[1].get("version")) in self.files:
            self.embedded |= {(version, text) for text in texts}

    def use_commands(self, n, rng):
        name, chance = rng.choice(("wide",) + self.chats), rng.random()
        what = rng.choices(["run", "pull", "all", "rm", "old", "export", "list", "status", "stop", "api-pull", "api-delete", "tags", "import", "later"], [10, 1.5, 1.5, 4, 1, 1, 1, 0.5, 1, 1, 1.5, 1.5, 3, 0.7])[0]
        if chance < 0.06:
            done = self.command(n, "export", name, "--move", path := f"{n.home}/moved{rng.getrandbits(30)}.gguf", "--json")
            done.returncode or self.moved.append((n, path, name + "@"))
        elif chance < 0.14:
            self.command(n, *rng.choice([("show", name, "--json"), ("ps", "--json")]))
        elif what == "import":
            self.take_in(n, rng)
        elif what == "later" and n.process:
            self.command(n, "pull", name, "--background")
        elif what == "run":
            model = rng.choice(sorted(n.names)) if n.names and rng.random() < 0.1 else name
            self.command(n, "run", model, self.prompt(rng), "--max-tokens", rng.choice([40, 300]), *["-v"] * (not n.process))
        elif what == "export":
            self.command(n, "export", name, f"{self.world.dir}/{n.name}-{rng.getrandbits(30)}.out", "--json")
        elif what in ("api-pull", "api-delete", "tags") and n.process:
            path, body, method = {"api-pull": ("/api/pull", dict(model=name), "POST"), "api-delete": ("/api/delete", dict(model=name), "DELETE"), "tags": (rng.choice(["/api/tags", "/v1/models"]), None, "GET")}[what]
            self.note("call", node=n.name, path=path, model=name, **kit.exchange(n, path, body, method))
        elif args := dict(pull=["pull", name, "--json"], all=["pull", name, "--all", "--json"], rm=["rm", name, "--json"], old=["rm", "--withdrawn", "--json"], list=["list", "--json"], status=["status", "--json"], stop=["stop", name]).get(what):
            done = self.command(n, *args)
            if what == "all" and done.returncode == 0 and not n.process:
                self.command(n, "run", name, self.prompt(rng), "--max-tokens", 300, "--offline", trial="after a pull")

    def take_in(self, n, rng, copy=None):
        """Imports a file of the machine's own."""
        name, version = rng.choice(sorted(self.listed.items()))
        path, copy = f"{n.home}/{rng.getrandbits(30)}.gguf", rng.random() < 0.3 and n.role != "donor" if copy is None else copy
        try:
            shutil.copy(self.files[version], path)
            kit.sh(f"sync {path} {n.home}")
        except (OSError, kit.SetUp):
            return None
        self.note("file", node=n.name, path=path, version=version)
        done = self.command(n, "import", name, path, *["--copy"] * copy, "--json", version=version)
        if copy or done.returncode:
            with contextlib.suppress(OSError):
                os.remove(path)
                self.note("file gone", node=n.name, path=path)
        else:
            n.imported.append((path, version))
        got = json.loads(done.stdout) if done.returncode == 0 else None
        return got and got["local_slices"] == got["slices"] and f"{name}@{got['version']}"

    def ask_for_staged(self, n, rng):
        for version in [v for name, v in self.staged.items() if name not in self.embedders]:
            self.turn(n, version, [user("hi")], 5, rng.choice(kit.APIS), False)

    def burst(self, n, rng):
        models = rng.choice([[rng.choice(self.chats)], self.chats, ("fl", "ag")])
        chats = [self.thread(self.turn, n, rng.choice(models), [user(self.prompt(rng))], rng.choice([3, 12]), rng.choice(kit.APIS), True, f"burst{rng.random()}", rng.choice([None] * 4 + [700]), dict(think=False)) for _ in range(6)]
        for t in chats:
            t.join()

    # The operator

    def operate(self, *args, **more):
        if args[0] == "publish" and args[3] == "web":
            args = ("publish", f"{self.url}/{os.path.basename(args[1])}", *args[2:], "--trust-http")
        elif args[0] == "publish":  # The seed has files of its own.
            os.makedirs(folder := f"{self.world.dir}/seeded", exist_ok=True)
            with self.signing:
                os.path.exists(path := f"{folder}/{os.path.basename(args[1])}") or shutil.copy(args[1], path)
            args = ("publish", path, *args[2:])
        return super().operate(*args, **more)

    def operator(self):
        rng = random.Random(f"{self.seed}operator")
        while not self.over.wait(rng.uniform(5, 20) if self.options.busy_operator else rng.uniform(20, 60)):
            if self.calm.is_set():
                continue
            name = rng.choice(self.chats + self.embedders + ("ag",))
            other = rng.choice([self.files[v] for v in self.versions_of(name) if v != self.listed.get(name)])
            def publish(path, *flags):
                return self.operate("publish", path, "--name", name, *flags, *["--no-profile"] * rng.randrange(2))
            what, was = rng.choice(["replace", "replace", "stage", "stage", "cancel", "withdraw", "undo"]), self.files.get(self.listed.get(name))
            if what == "replace" or not was:
                publish(other)
            elif what in ("stage", "cancel"):
                publish(other, "--staged")
                self.over.wait(rng.choice([2, 10, 25]))
                self.operate(*["release", name] if what == "stage" else ["withdraw", "--staged", name])
            else:
                self.operate("withdraw", name) if what == "withdraw" else publish(other)
                self.over.wait(rng.choice([0.3, 4, 15]))
                publish(rng.choice([was, was, other]) if what == "withdraw" else was)

    # The faults

    def disks(self, n):
        return dict(same=4, old=3, empty=2)

    def replay(self, n, after):
        if n.role == "serve" and "cache" not in n.settings:
            for version, prompt, tokens in n.done[-2:]:
                self.command(n, "run", version, prompt, "--max-tokens", tokens, "--offline", trial="replay")

    def bring_up(self, n, rng, disk):
        """The machine may come back with a newer program, or with a full disk."""
        if n.program != net.KESTREL and rng.random() < 0.7:
            n.program = net.KESTREL
            self.note("upgraded", node=n.name)
        if not (n.disk and n.process and disk == "same" and rng.random() < 0.25):
            return super().bring_up(n, rng, disk)
        filler = kit.fill(n.disk)
        self.start(n)
        self.note("started full", node=n.name)
        time.sleep(4)
        os.remove(filler)
        n.disk.sync()  # Otherwise a power cut would bring the file back.
        n.open.set()

    def power(self, n, rng, seconds):
        """A power cut, often just after the machine has said that it has a whole model."""
        whole = None
        if n.role in ("serve", "run") and "cache" not in n.settings and (way := rng.randrange(5)):
            if way == 1:
                whole = rng.choice(sorted(self.listed.values()))
                whole = self.command(n, "pull", whole, "--all", "--json").returncode == 0 and whole
            elif way == 4:
                whole, path = rng.choice(sorted(self.listed.values())), f"{n.home}/moved{rng.getrandbits(30)}.gguf"
                whole = self.command(n, "export", whole, "--move", path, "--json").returncode == 0 and whole
            else:
                whole = self.take_in(n, rng, way == 2)
        self.hurt_disk(n, rng, seconds, "power", whole=whole)

    def last_word(self, n, rng, seconds):
        """A power cut straight after a turn."""
        seen = self.turn(n, rng.choice(("wide", "fl", "web")), [user(prompt := " ".join(rng.choices(WORDS, k=6)))], 30, "openai", True, f"last{rng.random()}")
        if seen["whole"]:
            n.done.append((seen["version"], prompt, 30))
        self.hurt_disk(n, rng, min(seconds, 9), "power")

    def doze(self, n, rng, seconds):
        """A request is waiting when the node wakes."""
        def ask():
            self.over.wait(max(0, seconds - 0.5))
            self.turn(n, rng.choice(self.chats[:3]), [user(self.prompt(rng))], 5, rng.choice(kit.APIS), False, f"doze{rng.random()}")
        self.faults.append(self.thread(ask))
        self.freeze(n, rng, seconds)

    def strike_with(self, n, kind, seconds):
        """Starts a kind of fault, with this plan's choices for it."""
        rng = self.rng
        fault, seconds, how = {
            "cut": (self.cut, seconds, dict(way=rng.choice(["both", "both", "both", "in", "out", "trackers", "udp"]))),
            "some": (self.cut, seconds, dict(way="some")),
            "rot": (self.rot, seconds, dict(counts=[1, 10, 100])),
            "move": (self.move, 10, {}),
            "ban": (self.ban, min(seconds, 35), {}),
            "hung": (self.hung, min(seconds, 25), {}),
            "engine": (self.engine, min(seconds, 25), dict(way=rng.choice(["kill", "kill", "freeze"]))),
            "leave": (self.leave, seconds, dict(force=rng.random() < 0.3, by_flag=True)),
            "shrink": (self.shrink, seconds, dict(key="disk", mb=rng.choice([2, 8]))),
            "cache": (self.shrink, seconds, dict(key="cache", mb=8)),
            "full": (self.full, seconds, dict(leave=rng.choice([0, 0, 999_000_000, 1_002_000_000]))),
            "unplug": (lambda n, rng, seconds: self.unplug(n, rng, seconds) if n.imported else self.take_in(n, rng, False), seconds, {}),
            "files away": (self.files_away, seconds, dict(paths=f"{self.world.dir}/seeded/*.gguf")),
        }.get(kind) or (getattr(self, kind), seconds, {})
        self.strike(n, fault, seconds, **how)

    def usual_faults(self, end):
        rng = self.rng
        while (left := end - time.time()) > 3:
            length, chance = min(rng.choice([0.3, 2, 5, 9, 12, 20, 35, 50, 75]), left), rng.random()
            group = self.trackers if chance < 0.025 else [self.host] + rng.sample(self.donors, 4) if chance < 0.05 else [rng.choice(self.trackers + self.all)]
            for n in group:
                kinds = ["restart"] * 4 + ["freeze"] * 2 + ["cut"] * 3 + ["engine"] * 4 * (n.role == "serve") + (["power"] * 8 + ["full"] * 6) * bool(n.disk)
                kinds += (["pause", "pause", "rot", "move", "ban"] + ["unplug"] * 4) * (n.role in ("donor", "serve"))
                kinds += (["leave"] * 3 + ["shrink"] * (getattr(n, "flagged", None) is not n.process)) * (n.role == "donor" and n.program == net.KESTREL)
                self.strike_with(n, rng.choice(kinds), length)
            if rng.random() < 0.3:
                self.strike_with(rng.choice([n for n in self.all if n.disk]), rng.choice(["power", "full"]), min(length, 20))
            if rng.random() < 0.08:
                self.strike(self.web, self.mood, length) if rng.random() < 0.8 else self.strike(self.web, self.cut, length, way="both")
            time.sleep(rng.expovariate(1 / self.options.every))

    def rarer_faults(self, end):
        rng, half, backup = random.Random(f"{self.seed}more{len(self.faults)}"), (end - time.time()) / 2, f"{self.world.dir}/operator.old"
        with self.signing:
            subprocess.run(f"rm -rf {backup}; cp -a {self.host.dir}/operator {backup}", shell=True, check=True)
        restored, nodes = not self.options.restores, self.donors + self.servers
        while (left := end - time.time()) > 8:
            kind, among = rng.choice([("some", self.all)] * 3 + [("hung", [n for n in nodes if n.disk]), ("descriptors", nodes), ("rot_records", nodes), ("doze", self.servers)] * 2
                                     + [("last_word", [n for n in self.servers[:7] if n.disk])] * 3 + [("cache", self.servers[7:]), ("pause", self.trackers[1:]), ("files away", [self.host]), (None, [None])])
            if not restored and left < half and not self.host.busy.locked():
                self.strike(self.host, self.restore, 0, backup)
                restored = True
            elif kind:
                self.strike_with(rng.choice(among), kind, min(rng.choice([2, 5, 12, 20, 35, 70]), left))
            else:
                self.faults.append(self.thread(self.operate, "rotate-key"))
            time.sleep(min(5, rng.expovariate(1 / 4)))

    def crowds(self, n, end):
        """Bursts of six chats, on one model or several, meet a small cache."""
        rng = random.Random(f"{self.seed}crowd{n.name}")
        while time.time() < end - 15:
            n.open.is_set() and self.burst(n, rng)
            time.sleep(3)

    def exodus(self, end):
        """Three donors at a time give up their disks and are struck half-way, while a cache is lowered, and the seed may be cut off."""
        rng = random.Random(f"{self.seed}exodus")
        while time.sleep(rng.uniform(10, 25)) or time.time() < end - 15:
            for n in rng.sample(self.donors, 3):
                self.strike(n, self.ebb, rng.choice([3, 12, 35]))
            self.strike_with(rng.choice(self.servers[7:]), "cache", 10)
            if rng.random() < 0.4:
                time.sleep(rng.random() * 2)
                self.strike(self.host, self.cut, 15, way="both")

    def blow(self, seconds):
        end = time.time() + seconds
        threads = [self.thread(self.usual_faults, end), self.thread(self.rarer_faults, end)]
        if self.options.crowd:
            threads += [self.thread(self.crowds, n, end) for n in self.servers[7:]] + [self.thread(self.exodus, end)]
        for t in threads:
            t.join()
        self.await_mending()

    def timed_repair(self):
        if not self.options.no_trackers:
            return self.repair_trial(self.rng.sample(self.donors, 3), 50, 90)
        self.calm.set()
        time.sleep(30)
        rested, began = self.rest(90), time.time()
        for n in self.trackers:
            self.strike(n, self.restart, 240, disk="same", how=signal.SIGKILL)
        time.sleep(30)
        # Up to six donors die, so that many slices are short and none is lost.
        needed = {s for v in self.listed.values() for s in self.slices[v]}
        held = {n: {x[:12] for x in net.slices(n)} for n in self.donors}
        dead = []
        for n in self.rng.sample(self.donors[2:], 12):
            if len(dead) < 6 and needed <= set().union(*[held[x] for x in self.donors if x is not n and x not in dead]):
                dead.append(n)
                self.strike(n, self.restart, 210, disk="same", how=signal.SIGKILL)
        self.note("no trackers", began=began, rested=rested, dead=[n.name for n in dead])
        self.await_mending()
        self.calm.clear()

    # The whole

    def rage(self):
        chatting = self.servers + self.donors[:2]
        clients = [self.thread(self.client, n, self.converse, 3, k) for n in chatting for k in "ab"]
        clients += [self.thread(self.client, n, self.act, 4, "t") for n in chatting]
        clients += [self.thread(self.client, n, self.embed, 10, "e") for n in chatting if self.embedders]
        clients += [self.thread(self.client, n, self.use_commands, 8 if n.process else 4, "c") for n in chatting + self.runners]
        clients += [self.thread(self.client, n, self.ask_for_staged, 8, "s") for n in self.servers[:3]]
        clients += [self.thread(self.client, n, self.take_in, 60, "i") for n in self.donors[2:6]]
        self.note("begin")
        end = time.time() + self.options.seconds
        if not self.options.control:
            clients.append(self.thread(self.operator))
            time.sleep(5)
            for n in self.all:
                self.strike(n, self.back_up)
            while (left := end - time.time()) > 20:
                self.blow(min(left, 260))
                if end - time.time() > 120:
                    self.timed_repair()
            if not self.options.no_trial:
                self.timed_repair()
        time.sleep(max(0, end - time.time()))
        self.calm.set()
        self.note("calm")
        time.sleep(35)
        self.over.set()
        for t in clients:
            t.join()
        time.sleep(5)
        self.rest(90)
        self.note_finals()
        self.note_remains()
        self.alone()

    def note_remains(self):
        """The owners' files, and what the nodes have left on their disks and hold in memory."""
        for n, path, version in self.moved + [(owner, *x) for owner in self.all for x in owner.imported]:
            self.note("own file", node=n.name, path=path, version=version, sha=os.path.exists(path) and kit.sha(path))
        for n in self.all:
            found = subprocess.run(["grep", "-rlF", "--exclude-dir=slices", "--exclude-dir=contexts", "-e", "kestrels hover", "-e", "say more of Moses", n.dir, n.log], capture_output=True, text=True).stdout.split()
            self.note("traces", node=n.name, found=found, metrics=n.get("/metrics")[1] if n.settings.get("private") else "", contexts=sum(os.path.getsize(p) for p in glob.glob(f"{n.dir}/chatter/contexts/**", recursive=True) if os.path.isfile(p)),
                      descriptors=n.up and len(os.listdir(f"/proc/{n.process.pid}/fd")), memory=n.up and re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{n.process.pid}/status").read())[1],
                      litter=[p for p in os.listdir(n.home) if not p.endswith(".gguf")])

    def alone(self):
        """The seed, a tracker and two donors die, and an empty machine must get whole files. Then all die, and chats go on."""
        self.note("ending", rested=self.at_rest())
        whole, empty = self.servers[2], self.runners[0]
        for name in self.listed:
            self.command(whole, "pull", name, "--all", "--json")
        self.kill_for_good([self.host, self.trackers[1]] + self.rng.sample(self.donors, 2) + self.servers)
        self.note("tamper", node=empty.name, disk="empty")
        subprocess.run(["rm", "-rf", f"{empty.dir}/chatter"])
        for name in self.listed:
            self.command(empty, "export", name, f"{self.world.dir}/survivor.out", "--json", survivor=True)
        self.kill_for_good(self.all)
        for name in [x for x in self.listed if x not in self.embedders]:
            self.command(whole, "run", name, f"new {self.seed}", "--max-tokens", 300, "--patience", "3s", trial="alone")
