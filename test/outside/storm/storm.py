#!/usr/bin/env python3
"""Runs a whole swarm under load and faults, records what its clients send and get back, and has checker.py and ../record/check.py judge the record.

The plan "trust", which is in this file, has bans, revoked invites, enrolment, a thief of the signing key, lying donors, a lying tracker, power cuts, full and frozen disks, and EIO, beside
kills, pauses and cuts. links.py has the plan "links". Needs root, Go, loop devices, e2fsprogs, ip, tc, nft and nsenter, and for "links" vde-switch and vde-wirefilter;
also $KESTREL, $KESTREL_SRC and $KESTREL_LLAMA_DIR. It takes SECONDS and three to five minutes more. The seed fixes the choices, not the timing."""
import argparse, json, os, random, shutil, signal, sys, time
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "record"))
import check, checker, kit
from faults import Faults
from kit import PORT, net as lib, user
from links import Links

MB = 1000000
ON_DISKS = "host d0 d2 d3 d5 d6 c0 c1 c4 c6 r1".split()  # These have an ext4 file system of their own.
LIES = ["", "evictions", "evictions false-holders", "evictions no-holders", "no-lists", "false-address", "no-orders"]
# name, NAT, uplink in Mbit/s, disk
DONORS = [("d0", None, 40, 45), ("d1", "cone", 40, 45), ("d2", None, 20, 9), ("d3", None, 10, 8), ("d4", None, 20, 10), ("d5", "cone", 20, 9),
          ("d6", "cone", 10, 7), ("d7", "symmetric", 20, 9), ("d8", None, 20, 12), ("d9", None, 20, 8)]
# name, NAT, settings; the last two have no `serve`
CHATTERS = [("c0", None, {}), ("c1", "cone", {"cache": "6MB"}), ("c2", "symmetric", {"cache": "7MB", "no-idle-fetch": "true"}), ("c3", None, {"cache": "5MB", "memory": "1MB"}),
            ("c4", "cone", {"no-fill": "true", "no-idle-fetch": "true"}), ("c5", None, {"cache": "12MB", "private": "true"}), ("c6", "symmetric", {"no-fill": "true"}),
            ("c7", None, {"cache": "9MB", "no-draft": "true"}), ("r0", None, {"cache": "6MB"}), ("r1", "cone", {})]
WORDS = "and the lord said unto him behold king house people land sea fish bread stone who why where Moses David water fire 1 2 7".split()


class Storm(Faults):
    look_every, engine_flags = 0.5, ("--threads", "1", "--context", "1024")

    def __init__(self, world, options):
        super().__init__(world, options)
        self.prompts = [" ".join(self.rng.choices(WORDS, k=self.rng.choice([1, 3, 6, 20]))) for _ in range(60)]
        self.stories = [" ".join(random.Random(f"{self.seed}story{i}").choices(WORDS, k=450)) for i in range(3)]
        self.lan, self.savers, self.movers = ["d1", "c1", "c5", "c6"] * options.lan, ["c0", "c6", "c5"] * options.contexts, ["c1", "c7", "r0"] * options.move
        self.unfinished_moves = {}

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
            for n in range(3 + (name == "synth") * (1 + self.options.staged)):
                self.add_version(name, f"{d}/{name}{n}.gguf", stolen=n == 3)

    def set_up(self):
        w, trust = self.world, self.options.trust
        self.ref, self.host = w.node("ref"), self.add("host", "host", up=60, disk="root")
        self.make_models()
        self.host.do("init", f"{self.host.ip}:{PORT}", check=True)
        for name in ("synth", "big", "fl"):
            self.publish(name, 0)
        self.start(self.host, "host")
        self.trackers = [self.host]
        self.add_tracker("t2", up=60)
        self.second, self.third = self.trackers[1], lib.add_tracker(w, self.host, "t3", liar=True)
        self.operate("ban")
        invite = self.second.invite = self.host.do("invite", check=True).stdout.strip()
        self.note("trust", trust=trust)
        if trust == "everyone":
            self.operate("enrol", "--everyone")
        enrolled = {name: self.operate("enrol", name).stdout.strip() if trust == "enrolled" else invite for name, *_ in DONORS[:8]}
        enrolled["d8"] = enrolled["d7"]  # Two machines share one invite, and d9 has the public one.
        enrolled |= {name: self.operate("invite", name).stdout.strip() for name in ("c1", "c2", "c3", "c6")}
        self.thief, self.liars = w.node("thief"), [w.node(name) for name in ("corrupt", "boast", "stall") if trust == "enrolled"]
        lib.sh(f"go build -C {kit.SRC} -o {w.dir}/liar ./test/checker/liar")
        for n in self.liars:
            n.invite = invite

        def volunteer(name, role, nat, mbit, settings):
            settings = dict(settings, threads="1", listen=f":{PORT}", context="1024") | ({"saved-contexts": "20MB"} if name in self.savers else {})
            n = self.add(name, role, nat, mbit, None, enrolled.get(name, invite), settings, "root" if name in ON_DISKS else None, name in self.lan)
            n.ticket = name
            return n
        self.donors = [volunteer(name, "donor", nat, mbit, dict(disk=f"{12 if self.options.tight and i < 2 else mb}MB")) for i, (name, nat, mbit, mb) in enumerate(DONORS)]
        self.donors += [volunteer("m0", "donor", None, 20, dict(disk="200MB", mirror="true"))] if self.options.mirror else []
        self.chatters = [volunteer(name, "run" if name[0] == "r" else "serve", nat, 20, {k: v for k, v in settings.items() if k != "cache" or not self.options.control}) for name, nat, settings in CHATTERS]
        self.servers, self.runners = self.chatters[:-2], self.chatters[-2:]
        if self.lan:
            w.lan([w.nodes[name] for name in self.lan])
        self.eye = self.add("eye", "eye", invite=invite)
        self.launch(self.chatters + self.donors, 150)

    # The load

    def pick_model(self, n, rng):
        known = sorted(n.names)
        return rng.choice(known) if known and rng.random() < 0.12 else rng.choice(["synth", "synth", "fl", "fl", "big"])

    def converse(self, n, rng):
        api, model, messages = rng.choice(["openai", "responses", "anthropic", "ollama"] * 2 + ["generate"]), self.pick_model(n, rng), []
        talk, previous, chained = f"{n.name}-{rng.getrandbits(40):x}", None, rng.random() < 0.5
        turns = 1 if api == "generate" else rng.choice([1, 1, 1, 2, 3])
        first, old = 0, n.talks
        if len(old) > 3 and rng.random() < 0.25:  # An old conversation is taken up again, perhaps by another API.
            talk, model, messages = old.pop(rng.randrange(len(old) // 2))
            api, first, turns, chained = rng.choice(["openai", "responses", "anthropic", "ollama"]), 1, 2, False
        for turn in range(first, turns):
            # Each conversation of several turns has words of its own, so that the node cannot take it for another.
            messages = messages + [user(rng.choice(self.prompts) + (f" {rng.getrandbits(24)}" if turns > 1 and not turn else ""))]
            stream, tokens = rng.random() < 0.55, rng.choice([6, 16])
            hang_up = rng.randint(600, 2400) if stream and rng.random() < 0.08 else None
            if turn:
                self.await_user(n)
            more = dict(previous_response_id=previous) if chained and previous and api == "responses" else {}
            seen = self.turn(n, model, messages, tokens, api, stream, talk, hang_up, counted=False, **more)
            if seen["whole"]:
                if not turn:
                    n.done.append((seen["version"], messages[0]["content"], tokens))
            elif seen["broke"] != "left" or not seen["text"].strip():
                return self.over.wait(1)
            messages, previous = messages + [dict(role="assistant", content=seen["text"])], seen["id"] if seen["whole"] else None
            if turn + 1 == turns > 1 and len(messages) < 6 and "@" not in model:
                old.append((talk, model, messages))
            if turn + 1 < turns and self.over.wait(rng.choice([0.2, 0.5, 1, 8, 15])):
                return

    def ask_at_length(self, n, rng, story=None):
        """Asks about a story that is long enough for its context to be saved."""
        story, question = (rng.randrange(len(self.stories)), rng.choice(self.prompts[:4])) if story is None else (story, self.prompts[0])
        self.turn(n, "fl", [user(f"{self.stories[story]} {question}")], 6, "openai", False, f"{n.name}-{rng.getrandbits(40):x}", story=story)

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
            self.run(n, f"{name}@{moved.get('model', moved)['version']}", rng.choice(self.prompts), 16, "--offline", trial="moved")

    def run(self, n, model, prompt, tokens, *flags, **more):
        return self.command(n, "run", model, prompt, "--max-tokens", tokens, "-v", *flags, **more)

    def use_commands(self, n, rng):
        model, what = self.pick_model(n, rng), rng.choices(["run", "list", "pull", "all", "export", "rm", "rm-old", "status", "show"], [14, 3, 1, 1.5, 1.5, 2.5, 0.5, 0.5, 0.5])[0]
        name = model.split("@")[0]
        if what == "run" and n.name in self.movers and rng.random() < 0.3:
            self.export_by_moving(n, name, rng)
        elif what == "run" and n.name in ("c3", "c7") and rng.random() < 0.15:
            self.command(n, "import", name, f"{self.world.dir}/{name}{rng.randrange(3)}.gguf", "--json")
        elif what == "run":
            self.run(n, model, rng.choice(self.prompts), rng.choice([6, 16]))
        elif what == "list":
            done = self.command(n, "list", "--json")
            listed = json.loads(done.stdout) if done.returncode == 0 and not self.options.control else {}
            n.names = {f"{m['name']}@{m['version']}" for m in (listed.get("models") or []) + (listed.get("retired") or [])}
        elif what == "export":
            self.command(n, "export", model, f"{self.world.dir}/{n.name}-{rng.getrandbits(32)}.out", "--json")
        else:
            self.command(n, *{"pull": ["pull", name], "all": ["pull", name, "--all"], "rm": ["rm", name], "rm-old": ["rm", "--withdrawn"], "status": ["status"], "show": ["show", model]}[what], "--json")

    def ask_for_staged(self, n, rng):
        """Looks for a staged version in the API's lists, and asks for it by its full name."""
        for version in list(self.staged.values()):
            began, lists = time.time(), [n.get(path, 20) for path in ("/v1/models", "/api/tags")]
            got = kit.chat(n, version, messages := [user(rng.choice(self.prompts))], api=rng.choice(["openai", "responses", "anthropic", "ollama"]), limit=20)
            if got["text"] or got["broke"]:  # It may have been released meanwhile, and the node's log then has the reply's logits.
                self.wanted.add(checker.key(version, messages, 8))
            self.note("asked for staged", node=n.name, began=began, version=version, lists=lists, status=got["status"], text=got["text"], error=got["error"])

    # The operator

    def link(self, name, n):
        return f"{self.world.dir}/{name}{n}.published.gguf"

    def publish(self, name, n, *flags):
        """Publishes a link to a version's file."""
        if not os.path.exists(self.link(name, n)):
            self.note("file", version=self.version(name, n), there=True)
            os.link(self.files[self.version(name, n)], self.link(name, n))
        self.operate("publish", self.link(name, n), "--name", name, "--json", *flags)
        if "--staged" not in flags:
            self.delete_replaced(name, n)

    def delete_replaced(self, name, n):
        """The seed proves a retired version while it has the file, so the operator keeps only those of version 2."""
        for k in {0, 1} - {n}:
            if os.path.exists(self.link(name, k)):
                os.remove(self.link(name, k))
                self.note("file", version=self.version(name, k), there=False)

    def stage(self, name, n, rng):
        """Stages a version and releases it. Before and after, the version that is never released is staged, and once in between it is cancelled."""
        self.operate("withdraw", "--staged", "synth")
        self.publish(name, n, "--staged", "--no-profile")
        self.over.wait(rng.choice([2, 10, 25]))
        self.operate("release", name)
        self.delete_replaced(name, n)
        self.publish("synth", 4, "--staged", "--no-profile")

    def operator(self):
        rng = random.Random(f"{self.seed}operator")
        publish = lambda name, n: self.publish(name, n, *["--no-profile"] * rng.randrange(2))
        current = dict(synth=0, big=0, fl=0)
        if self.options.staged:
            self.publish("synth", 4, "--staged", "--no-profile")
        while not self.over.wait(rng.uniform(12, 45) / (1 + 2 * self.options.tight + self.options.staged)):
            if self.calm.is_set():
                continue
            name, what = rng.choice(list(current)), rng.choices(["replace", "withdraw", "undo", "describe", "rotate", "theft", "unenrol"], [6, 1, 2, 0.3, 0.5, 2, 2 * (self.options.trust == "enrolled")])[0]
            other = rng.choice([n for n in range(3) if n != current[name]])
            if self.options.staged and rng.random() < 0.5:
                self.stage(name, other, rng)
                current[name] = other
            elif what == "theft":
                self.theft(self.thief, rng, f"{self.world.dir}/synth3.gguf")
            elif what == "unenrol":
                name = rng.choice(DONORS[2:8])[0]
                self.operate("enrol", "--remove", name)
                self.over.wait(rng.choice([1, 5, 20]))
                self.operate("enrol", name)
            elif what == "replace":
                publish(name, other)
                current[name] = other
                if self.host.busy.locked():  # With the seed away, an urgent change goes out in an interim catalogue.
                    self.operate("ban", "192.0.2.0/24"), self.operate("ban", "--lift", "192.0.2.0/24")
            elif what in ("withdraw", "undo"):
                self.operate("withdraw", name) if what == "withdraw" else publish(name, other)
                self.over.wait(rng.choice([0.3, 3, 20]))
                publish(name, current[name])
            else:
                self.operate(*(["rotate-key"] if what == "rotate" else ["describe", name, "--description", f"words {rng.getrandbits(16)}"]))
            if self.options.tight and rng.random() < 0.15:
                self.operate("discard")

    def lie(self):
        rng = random.Random(f"{self.seed}lies")
        for n in self.liars:
            lib.start_other(n, f"{self.world.dir}/liar", "-misbehaviour", n.name, "-disk", str(20 * MB))
        while not self.over.is_set():
            lies = rng.choice(LIES)
            self.third.tell(lies)
            self.note("lies", lies=lies)
            self.over.wait(rng.uniform(10, 35))
        self.third.stop()

    # The faults

    def disks(self, n):
        return {"same": 5, "old": 3, "empty": 1.5, "no slices" if n.settings else "no library": 1}

    def replay(self, n, after):
        for version, prompt, tokens in n.done[-4:-2] if after == "power" else n.done[-2:] if after == "restart" and not self.calm.is_set() else ():
            for model in [version] + [version.split("@")[0]] * (after == "restart"):
                self.run(n, model, prompt, tokens, "--offline", trial="replay")

    def strike_with(self, n, kind, seconds):
        """Starts a kind of fault, with this plan's choices for it."""
        rng, key = self.rng, "disk" if n in self.donors else "cache"
        ways = ["both", "both", "in", "out", "host", "trackers", "udp out", "loss"] if n.settings else ["both", "in", "out"] + ["host"] * (n is self.second)
        fault, seconds, how = {
            "cut": (self.cut, seconds, dict(way=rng.choice(ways))),
            "freeze": (self.freeze, seconds, dict(of=rng.choice(["node", "node and engine"]))),  # The second is as when a virtual machine is paused.
            "pause": (self.pause, max(0, min(seconds, 30) - 2), {}),
            "resize": (self.shrink, 75, dict(key=key, mb=max(5, int(n.settings["disk"][:-2]) // 2) if key == "disk" else 5)),
            "move": (self.move, 0, {}),
            "engine": (self.engine, 0, dict(way="kill")),
            "rot": (self.rot, 0, dict(counts=[3, 30, 300])),
            "power": (self.hurt_disk, min(seconds, 10) if n is self.host else seconds, dict(way="power", settled=True)),
            "eio": (self.hurt_disk, seconds, dict(way="eio", settled=True)),
        }.get(kind) or (getattr(self, kind), seconds, {})
        if n.process or kind not in ("freeze", "engine"):
            self.strike(n, fault, seconds, **how)

    def blow(self, seconds):
        """Random faults, several at a time. Each stretch also freezes or cuts off some nodes for over 60 s, and if it is long enough for over 3 minutes."""
        rng, end = self.rng, time.time() + seconds
        if seconds >= 200:
            for n in (rng.choice([self.host, self.second] + self.donors[:3]), rng.choice(self.donors), rng.choice(self.chatters[:-2])):
                self.strike_with(n, rng.choice(["freeze", "freeze", "cut"]), rng.uniform(185, 200))
        while time.time() < end - 5:
            n = rng.choice([self.host, self.second] * 2 + self.donors + self.chatters)
            kinds = ["restart"] * 4 + ["freeze"] * 2 + ["cut"] * 3 + ["pause", "resize", "move"] * bool(n.settings) + ["leave"] * (n in self.donors)
            kinds += ["engine"] * (n in self.chatters) + ["rot"] * 2 * (n.name in ("c1", "c2", "c3", "c5", "c6", "c7"))
            # A ban names a public address, which a machine does not use on its LAN.
            kinds += ["ban"] * 2 * bool(n.settings and n.name not in self.lan) + ["revoke"] * 3 * (n.name in ("c1", "c2", "c3", "c6"))
            kinds += (["power"] * 7 + ["eio"] * 2 * (not self.options.no_eio and n is not self.host)) * bool(n.disk)
            kinds += ["hung"] * 8 * (n.name in ("d2", "d3", "d6")) + ["leave", "resize"] * 3 * (n in self.donors)
            kinds += ["full"] * 6 * bool(n.disk and n.settings)
            kind, length = rng.choice(kinds), min(rng.choice([0.5, 2, 4, 9, 9, 17, 17, 30, 30, 45, 70, 85]), end - time.time())
            if kind != "resize" or end - time.time() > 60:
                self.strike_with(n, kind, length)
            time.sleep(rng.expovariate(1 / 3))
        self.await_mending()

    # The whole

    def rage(self):
        serving = self.chatters[:-2]
        clients = [self.thread(self.client, n, self.converse, 3, k) for n in serving for k in "ab"] + [self.thread(self.client, n, self.converse, 2, "a") for n in (self.donors[0], self.donors[5])]
        clients += [self.thread(self.client, n, self.use_commands, 8 if n.process else 4, "c") for n in self.chatters + [self.donors[0], self.donors[5]]]
        clients += [self.thread(self.client, n, self.ask_for_staged, 6, "s") for n in serving + [self.donors[0], self.donors[-1]] if self.options.staged]
        clients += [self.thread(self.client, self.world.nodes[name], self.ask_at_length, 10, "l") for name in self.savers]
        self.note("begin")
        end = time.time() + self.options.seconds
        if not self.options.control:
            clients += [self.thread(self.operator), self.thread(self.lie)]
            time.sleep(8)
            for n in [self.host, self.second] + self.donors + self.chatters:
                self.back_up(n)
            while (left := end - time.time()) > 20:
                self.blow(min(left, 230))
                if end - time.time() > 90:
                    self.repair_trial(self.rng.sample(self.donors[2:], 1) + self.rng.sample(self.donors, 1), 40, 60)
        time.sleep(max(0, end - time.time()))
        self.calm.set()
        for name in self.savers:
            self.strike(self.world.nodes[name], self.resume_trial)
        self.await_mending()
        self.note("calm")
        time.sleep(45)
        self.over.set()
        for t in clients:
            t.join()
        if self.options.tight:
            self.operate("discard")
        time.sleep(8)
        self.rest(60)
        self.note_finals()
        for name in self.lan:
            self.note("lan", node=name, sent=self.world.nodes[name].sent_on_lan())
        for n in serving if self.savers else ():
            self.note("contexts", node=n.name, sizes=[os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk(f"{n.dir}/chatter/contexts") for name in names])
        self.alone()

    def alone(self):
        """Two chatters pull everything. The host, the second tracker and two donors die, and empty chatters must still get whole files. Then everybody dies."""
        self.note("ending", rested=self.at_rest())
        whole, empty = [self.chatters[0], self.chatters[-1]], self.chatters[4]
        for name in ("synth", "big", "fl"):
            self.command(empty, "rm", name, "--json")
            for n in whole:
                self.command(n, "pull", name, "--all", "--json")
        for n in self.liars + [self.third]:
            if n.process:
                n.stop()
        self.kill_for_good([self.host] + self.rng.sample(self.donors, 2) + [n for n in self.chatters if n is not empty and n.process])
        for name in ("synth", "big", "fl"):
            self.command(empty, "export", name, f"{self.world.dir}/survivor.out", "--json", survivor=True)
        self.kill_for_good([self.second, empty] + self.donors)
        for n in whole + [empty]:
            for name in ("synth", "big", "fl"):
                self.run(n, name, f"a new prompt {self.seed}", 16, "--patience", "3s", trial="alone")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("seconds", type=int, nargs="?", default=240)
    parser.add_argument("--plan", choices=["trust", "links"], default="trust")
    parser.add_argument("--record", metavar="FILE", help="keep the record there, and the nodes' logs in FILE.logs")
    for trust, who in dict(enrolled='enrolled donors, as "trust" does', everyone="all donors", default='no donor, as "links" does').items():
        parser.add_argument(f"--{trust}", dest="trust", action="store_const", const=trust, help=f"trust {who}")
    parser.add_argument("--control", action="store_true", help="leave out the faults and the operator's changes; in \"trust\" also the limits on caches, and versions named by `list`")
    parser.add_argument("--lan", action="store_true", help="put some machines on one switch")
    trust, links = parser.add_argument_group('for "trust", which has lying donors only where the others are enrolled'), parser.add_argument_group('for "links"')
    for group, flag, text in (
        (trust, "--tight", "shrink the two large donors, so that retired versions fill every disk; the operator changes models three times as often, and runs `discard`"),
        (trust, "--staged", "the operator also stages versions, and releases or cancels them, while clients ask for them"),
        (trust, "--mirror", "add a donor that keeps everything"),
        (trust, "--contexts", "three chatters save long conversations"),
        (trust, "--move", "three chatters run `export --move`"),
        (trust, "--no-eio", "no disk gives EIO"),
        (links, "--small-caches", "every chatter has a small cache"),
        (links, "--busy-operator", "the operator changes models three times as often"),
        (links, "--upgrade", "nine nodes begin on $KESTREL_56A64E4B"),
        (links, "--restores", "the operator's folder is restored from a backup"),
        (links, "--crowd", "bursts of chats meet small caches, and donors are struck while they give up their disks"),
        (links, "--no-trackers", "time a repair among donors, with the seed and every tracker dead"),
        (links, "--no-trial", "leave out the timed repair at the end"),
    ):
        group.add_argument(flag, action="store_true", help=text)
    links.add_argument("--disk-mb", type=int, default=60, help="each donor's disk")
    links.add_argument("--every", type=float, default=2, help="the mean seconds between faults")
    options = parser.parse_args()
    options.trust = options.trust or dict(trust="enrolled", links="default")[options.plan]
    return options


def script(world, _):
    options.record = options.record or f"{world.dir}/record"
    storm = dict(trust=Storm, links=Links)[options.plan](world, options)
    storm.set_up()
    kit.say("at rest")
    storm.rage()
    storm.finish()
    if storm.errors:
        raise lib.SetUp(storm.errors[0])
    verdicts = [judge.report([json.loads(line) for line in open(options.record)]) for judge in (checker, check)]
    return any(broken for broken, _ in verdicts), f"checker.py: {verdicts[0][1]}; check.py: {verdicts[1][1]}"


if __name__ == "__main__":
    options = parse_options()
    if options.record:
        os.environ["KEEP_LOGS"] = options.record + ".logs"
    kit.main(script)
