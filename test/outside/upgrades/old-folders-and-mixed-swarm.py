#!/usr/bin/env python3
"""Folders of four earlier programs open whole, and a swarm that mixes 56a64e4b with this program answers rightly.

KESTREL is the program under test. KESTREL_55B2BE3, KESTREL_9144A3CB, KESTREL_82C33128 and KESTREL_56A64E4B are the earlier ones; each
defaults to kestrel-COMMIT in the temporary folder. Run it in a network namespace of its own, with lo up.
Arguments choose parts: 55b2be3, 9144a3cb, 82c33128, 56a64e4b, mixed. KEEP_LOGS names a folder for the nodes' logs.
With --falsify it damages the old folders and the record of replies, to show that its checks can fail.
It exits 0 if all holds, 1 if something does not, and 2 if it cannot tell.
"""
import base64
import collections
import filecmp
import glob
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

NEW = os.path.abspath(shutil.which(os.environ.get("KESTREL", "kestrel")) or "kestrel")
OLD = {c: os.environ.get(f"KESTREL_{c.upper()}", f"{tempfile.gettempdir()}/kestrel-{c}") for c in ("55b2be3", "9144a3cb", "82c33128", "56a64e4b")}
RELEASE = OLD["56a64e4b"]
FALSIFY = "--falsify" in sys.argv
ROOT = tempfile.mkdtemp(prefix="kc-")
ENV = {k: v for k, v in os.environ.items() if not k.startswith("KESTREL") and not k.lower().endswith("_proxy")}
ENV |= {"HOME": ROOT, "XDG_CONFIG_HOME": f"{ROOT}/xdg", "KESTREL_NO_LAN": "true"}
TOKENS, DEADLINE = 8, 285
ports, children, failures, undecided, passes, began = itertools.count(12000, 3), [], [], [], [], time.time()


class Stuck(Exception):
    """A step failed, so its part cannot go on."""


def say(*words):
    print(f"[{time.time() - began:5.1f}] {threading.current_thread().name}: " + " ".join(map(str, words)), flush=True)


def check(holds, what, seen=""):
    (passes if holds else failures).append(f"{threading.current_thread().name}: {what}")
    if not holds:
        say("FAILED:", what, "--", str(seen)[-700:])


def same(got, want, what):
    check(got == want, what, f"got {got!r:.330}, want {want!r:.330}")


def wait(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(1)
    return value


def need(condition, seconds, what):
    if not wait(condition, seconds):
        raise Stuck(f"waited {seconds} s for {what}")


class Node:
    def __init__(self, name, program, folder=None, port=None):
        self.name = f"{threading.current_thread().name}-{name}"
        self.program, self.dir, self.port, self.process = program, folder or f"{ROOT}/{self.name}", port or next(ports), None

    def do(self, *args, must=True):
        done = subprocess.run([self.program, "--data", self.dir, *args], capture_output=True, text=True, timeout=120, env=ENV, stdin=subprocess.DEVNULL)
        with open(f"{ROOT}/{self.name}.log", "a") as log:
            if args[0] != "status":
                print(time.strftime("%T"), "$", os.path.basename(self.program), *args, "->", done.returncode, done.stdout, done.stderr, file=log)
        if must and done.returncode:
            raise Stuck(f"{self.name} {args[0]}: {done.stderr[-500:]}")
        return done

    def out(self, *args):
        return self.do(*args).stdout.strip()

    def json(self, *args):
        return json.loads(self.out(*args, "--json"))

    def join(self, invite):
        self.do("join", invite)
        return self

    def start(self, *args):
        self.args = args or tuple(a for a in self.args if a != "--new-swarm")
        command = [self.program, "--data", self.dir, "-v", *self.args, "--listen", f"127.0.0.1:{self.port}", "--http", f"127.0.0.1:{self.port + 20000}", "--json"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=open(f"{ROOT}/{self.name}.log", "a"), stdin=subprocess.DEVNULL, text=True, env=ENV)
        children.append(self.process)
        if not (line := self.process.stdout.readline()):
            raise Stuck(f"{self.name} did not start: {open(f'{ROOT}/{self.name}.log').read()[-500:]}")
        self.id = json.loads(line).get("id")
        return self

    def end(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def http(self, path, body=None):
        request = urllib.request.Request(f"http://127.0.0.1:{self.port + 20000}{path}", body and json.dumps(body).encode(), {"Content-Type": "application/json"})
        try:
            return 200, json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=100))
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except (OSError, http.client.HTTPException) as e:
            return 0, str(e)

    def ask(self, model, *turns):
        """Returns the reply and its version, or None and the error."""
        messages = [dict(role=("user", "assistant")[i % 2], content=t) for i, t in enumerate(turns)]
        code, answer = self.http("/v1/chat/completions", dict(model=model, messages=messages, max_tokens=TOKENS, temperature=0))
        if code != 200:
            return None, f"{code} {answer}"
        return answer["choices"][0]["message"]["content"], answer.get("kestrel", {}).get("version")

    def chat(self, model, prompt, *flags):
        done = self.do("run", model, prompt, "--max-tokens", str(TOKENS), *flags, must=False)
        return done.stdout.strip() if done.returncode == 0 else f"error: {done.stderr[-300:]}"

    def exports(self, model, original, *flags):
        path = f"{self.dir}.gguf"
        done = self.do("export", model, path, *flags, must=False)
        check(done.returncode == 0 and filecmp.cmp(path, original, shallow=False), f"{self.name} exports {model} byte for byte", done.stderr)
        if os.path.exists(path):
            os.remove(path)

    def slices(self):
        return {n[:64] for _, _, names in os.walk(f"{self.dir}/donor/slices") for n in names if re.fullmatch(r"[0-9a-f]{64}(-\d+)*", n)}

    def catalogue(self, role="operator"):
        for path in glob.glob(f"{self.dir}/{role}/**/catalog.json", recursive=True):
            return json.loads(base64.b64decode(json.load(open(path))["payload"]))

    def version(self, name):
        return next(f"{name}@{m['manifest'][:12]}" for m in self.catalogue()["models"] if m["name"] == name)

    def copied(self):
        """Whether a tracker counts three copies of every model."""
        done = self.do("status", "--json", must=False)
        models = done.returncode == 0 and json.loads(done.stdout).get("models") or []
        return len(models) == len(self.catalogue()["models"]) and all(m["least_copies"] >= 3 for m in models)

    def await_heard(self, donors):
        def lagging():
            return {d.name: c and c["version"] for d in donors if (c := d.catalogue("donor")) != self.catalogue()}
        if not wait(lambda: not lagging(), 70):
            raise Stuck(f"after 70 s, some donors lack catalogue {self.catalogue()['version']}: {lagging()}")


def generate(name, seed):
    path = f"{ROOT}/{threading.current_thread().name}-{name}.gguf"
    Node("reference", RELEASE).do("generate", path, "--layers", "3", "--experts", "16", "--seed", str(seed), "--slice", "20kB", "--dense", "40kB")
    return path


def reply_of(path, prompt):
    return Node("reference", RELEASE).out("run", "--file", path, prompt, "--max-tokens", str(TOKENS))


def back_up(op):
    """Copies what the guide to recovery lists."""
    to = f"{op.dir}.backup"
    shutil.copytree(f"{op.dir}/operator", f"{to}/operator", ignore=shutil.ignore_patterns("*.tmp"))
    for role in ("tracker", "seed"):
        os.makedirs(f"{to}/{role}")
        shutil.copy(f"{op.dir}/{role}/identity.key", f"{to}/{role}")
    return to


def signed(op):
    """What the operator has decided, as the commands and the catalogue show it."""
    models = sorted((m["name"], m["manifest"], m.get("description"), m.get("license")) for m in op.catalogue()["models"])
    return models, sorted(re.findall(r"[\d.]+/24", op.out("ban")))


def old_folders(commit):
    old, latest = OLD[commit], commit in ("82c33128", "56a64e4b")
    files = {name: generate(name, seed) for seed, name in enumerate(("m1", "m2", "w", "i", "s"), 1)}
    op, root = Node("operator", old), f"{ROOT}/{commit}-root.pem"
    public = op.out("init", f"127.0.0.1:{op.port}")
    shutil.move(f"{op.dir}/operator/root.pem", root)
    for name in ("m1", "w", "i"):
        op.do("publish", files[name], "--name", name[0])
    first, withdrawn = op.version("m"), op.version("w")
    op.start("host", "--new-swarm")
    forum, leaked = op.out("invite", "forum"), op.out("invite", "leaked")
    donors = [Node(f"donor{n}", old).join(public if commit == "55b2be3" else op.out("enrol", f"donor{n}")) for n in range(3)]
    for d in donors:
        d.do("config", "disk", "50MB")
        d.start("donate", *["--mirror"] * (latest and d is donors[0]))

    chatter, private, paused = (Node(name, old).join(forum) for name in ("chatter", "private", "paused"))
    settings = {"max-upload": "50Mbit", "max-download": "20MB/s", "monthly-cap": "500GB", "cache": "1GiB", "headroom": "200MB", "patience": "45s",
                "no-relay": "true", "allow-origin": "https://chat.example,chrome-extension://*"}
    for setting in settings.items():
        chatter.do("config", *setting)
    saved = {name: chatter.out("config", name) for name in settings}
    chatter.do("pull", "--all", "m")
    chatter.do("import", "--copy", "w", files["w"])
    chatter.do("import", "i", shutil.copy(files["i"], f"{ROOT}/{commit}-imported.gguf"))
    private.do("config", "private", "true")
    private.chat("i", "a secret")
    paused.do("pull", "--all", "i")
    if latest:
        paused.do("export", "--move", "i", f"{ROOT}/{commit}-moved.gguf")
    paused.do("pause")
    chatter.start("serve")
    opening, _ = chatter.ask("m", "hello")
    sequel, error = chatter.ask("m", "hello", opening, "go on")
    if not sequel:
        raise Stuck(error)
    need(op.copied, 60, "three copies")

    backup = back_up(op)
    op.do("publish", files["m2"], "--name", "m")
    op.do("withdraw", "w")
    op.do("ban", "198.51.100.0/24")
    op.do("invite", "--revoke", "leaked")
    if commit != "55b2be3":
        op.do("describe", "i", "--description", "Good at code.", "--license", "MIT")
    if latest:
        op.do("publish", files["s"], "--name", "s", "--staged")
    op.await_heard(donors)
    need(op.copied, 60, "three copies of the replacement")
    need(lambda: chatter.catalogue("chatter") == op.catalogue(), 30, "the chatter to take the catalogue")
    decided = signed(op)
    for node in (op, chatter, *donors):
        node.end()
    held = [(d.id, d.slices()) for d in donors]
    if FALSIFY:
        shutil.rmtree(f"{private.dir}/chatter/slices")
        os.remove(f"{chatter.dir}/config.toml")
    yield

    def go_on():
        answer, told = chatter.ask("m", "hello", opening, "go on"), first.replace("@", "~")
        # 55b2be3 recorded no replies, so the API may ask for the version. It must then offer the right one.
        if commit == "55b2be3" and answer[0] is None and answer[1].startswith("400") and told in answer[1]:
            return chatter.ask(told, "hello", opening, "go on")
        return answer

    def check_invites() -> None:
        for label, program in (("new", NEW), ("release", RELEASE)):
            unique = f"{label}-{next(ports)}"
            same(Node(f"late-{unique}", program).join(public).chat("m", "hello"), reply_of(files["m2"], "hello"), "the first invite still works")
            reply = Node(f"revoked-{unique}", program).chat("m", "hello", "--join", leaked, "--patience", "3s")
            check("revoked" in reply, "a revoked invite stays revoked", reply)

    for node in (op, chatter, private, paused, *donors):
        node.program = NEW
    same({name: chatter.out("config", name) for name in settings}, saved, "the settings are kept")
    same(signed(op), decided, "the models and bans are kept")
    same(op.out("invite", "forum")[:80], forum[:80], "a named invite is kept")
    for model, name in ((first, "m1"), (withdrawn, "w"), ("i", "i")):
        same(chatter.chat(model, "new words", "--offline"), reply_of(files[name], "new words"), f"{name} runs offline")
        chatter.exports(model, files[name], "--offline")
    same(private.chat("i", "a secret", "--offline"), reply_of(files["i"], "a secret"), "a private chat repeats offline")
    same(private.out("config", "private"), "true", "the private chatter stays private")
    same(paused.chat("i", "new words"), reply_of(files["i"], "new words"), "a paused chatter runs what it has")
    chatter.start()
    same(go_on(), (sequel, first), "a conversation keeps its version with no swarm")
    for d, (identity, _) in zip(donors, held, strict=False):
        same(d.start().id, identity, "a donor keeps its id")
    tracker = Node("tracker", NEW, op.dir, op.port).start("tracker")
    need(op.copied, 90, "three copies to count, with no seed")
    newcomer = Node("newcomer", NEW).join(forum)
    newcomer.exports("m", files["m2"])
    newcomer.exports("i", files["i"])
    same(go_on(), (sequel, first), "a conversation keeps its version")
    same(chatter.ask("m", "another")[1], op.version("m"), "a new conversation gets the new version")
    check(paused.chat("m", "hello", "--patience", "3s").startswith("error"), "a pause is kept")
    tracker.end()
    op.start()
    op.do("ban", "203.0.113.0/24")
    if latest:
        op.do("release", "s")
    op.do("rotate-key", "--root", root)
    op.await_heard(donors)
    say("upgraded; restoring the earlier program's backup")

    # A tracker and a seed that run apart take nothing by themselves, so the first time it is catch-up that mends the folder.
    for by_host, network in ((False, "192.0.2.0/24"), (True, "198.18.0.0/24")):
        decided = signed(op)
        op.end()
        shutil.rmtree(op.dir)
        shutil.copytree(backup, op.dir)
        if by_host:
            servers = [op.start()]
            need(lambda want=decided: signed(op) == want, 70, "the restored server to take the swarm's changes")
        else:
            servers = [tracker.start(), Node("seed", NEW, op.dir, op.port + 1).start("seed")]
            need(lambda seed=servers[1]: "behind the swarm" in str(seed.http("/healthz")[1]), 70, "the restored server to say that it is behind")
            check(signed(op) != decided, "the folder is behind until catch-up")
        op.do("catch-up", "--dry-run")
        done = op.do("catch-up", "--root", root)
        if "rotate-key" in done.stdout + done.stderr:
            op.do("rotate-key", "--root", root)
        for name in ["m2"] + ["s"] * latest:
            op.do("publish", files[name], "--name", name[0])
        for server in servers:
            server.end(signal.SIGTERM)
        op.start()
        same(signed(op), decided, f"{'host' if by_host else 'catch-up'} brings back the models and bans")
        op.do("ban", network)
        op.await_heard(donors)
        check_invites()
    for d, (_, slices) in zip(donors, held, strict=False):
        check(slices and slices <= d.slices(), "a donor keeps its slices, retired ones too", f"{len(slices - d.slices())} of {len(slices)} are gone")


def mixed():
    files, prompts = [generate("m1", 1), generate("m2", 2)], [f"question {n}" for n in range(12)]
    op = Node("tracker0", RELEASE)
    invite = op.out("init", f"127.0.0.1:{op.port}")
    op.do("publish", files[0], "--name", "m")
    versions = {op.version("m"): files[0]}
    op.start("tracker", "--new-swarm")
    seed = Node("seed", RELEASE, op.dir, op.port + 1).start("seed")
    second = Node("tracker1", NEW).start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.id}@127.0.0.1:{second.port}")
    donors = [Node(f"donor{n}", (RELEASE, NEW)[n % 2]).join(op.out("enrol", f"donor{n}")) for n in range(6)]
    for n, d in enumerate(donors):
        d.start("donate", "--disk", "20MB", *["--mirror"] * (n < 2))
    chatters = [Node(f"chatter{n}", p).join(invite).start("serve", "--cache", "600kB") for n, p in enumerate((RELEASE, NEW))]
    yield

    need(op.copied, 60, "three copies")
    record, over = [], threading.Event()

    def load(chatter):
        for prompt in itertools.cycle(prompts):
            record.append((chatter.name, prompt, *chatter.ask("m", prompt)))
            if over.wait(0.5):
                return

    def faults(rng):
        for node in rng.sample([op, second, seed, *donors[:4]], 7):
            if rng.random() < 0.5:
                node.end()
                time.sleep(2)
                node.start()
            else:
                node.process.send_signal(signal.SIGSTOP)
                time.sleep(3)
                node.process.send_signal(signal.SIGCONT)

    clients = [threading.Thread(target=load, args=(c,), daemon=True) for c in chatters]
    for client in clients:
        client.start()
    try:
        faults(random.Random(1))
        say("upgrading the seed and the commands, beside a tracker of 56a64e4b")
        seed.end()
        seed.program = NEW
        seed.start()
        seed.do("publish", files[1], "--name", "m", "--staged")
        seed.do("release", "m", "--when-ready")
        versions[op.version("m")] = files[1]
        op.await_heard(donors)
        faults(random.Random(2))
        need(seed.copied, 90, "three copies after the faults")
        for d in donors[4:]:
            d.do("leave")
            same(len(d.slices()), 0, f"{d.name} leaves")
        need(seed.copied, 60, "three copies after two donors have left")
    finally:
        over.set()
    for client in clients:
        client.join()
    for node in (seed, donors[0], donors[1]):
        node.end()
    for n, program in enumerate((RELEASE, NEW)):
        Node(f"newcomer{n}", program).join(invite).exports("m", files[1])
    if FALSIFY:
        record[0] = (*record[0][:2], "wrong", record[0][3])
    right = {(v, p): reply_of(path, p) for v, path in versions.items() for p in prompts}
    same([r for r in record if r[2] is not None and r[2].strip() != right.get((r[3], r[1]))], [], "every reply equals the full file's")
    same([r for r in record if r[2] is None], [], "no chat fails while holders are up")
    for c in chatters:
        same([v for v, _ in itertools.groupby(r[3] for r in record if r[0] == c.name and r[2])], list(versions), f"{c.name} moves to the new version once")
    say(len(record), "chats:", dict(collections.Counter(r[0] for r in record)))


def run(part):
    """Runs a part, which yields once it is set up."""
    ready = False
    try:
        for _ in part:
            ready = True
            say("set up")
        say("done")
    except Exception as e:
        if ready and isinstance(e, (Stuck, subprocess.TimeoutExpired)):
            check(False, str(e))
        else:
            undecided.append(f"{threading.current_thread().name}: {e}")
            say(traceback.format_exc())


def main(parts):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if len(open("/proc/net/route").readlines()) > 1:
            undecided.append("run this in a network namespace of its own")
            parts = {}
        threads = [threading.Thread(target=run, args=(part,), name=name, daemon=True) for name, part in parts.items()]
        for t in threads:
            t.start()
        for t in threads:
            t.join(max(0, began + DEADLINE - time.time()))
        broken, unknown = list(failures), undecided + [f"{t.name} ran out of time" for t in threads if t.is_alive()]
    finally:
        for p in children:
            p.kill()
            p.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for path in glob.glob(f"{ROOT}/*.log"):
                shutil.copy(path, keep)
        shutil.rmtree(ROOT, ignore_errors=True)
    print(f"BUG: {'; '.join(broken)}" if broken else f"cannot tell: {'; '.join(unknown)}" if unknown else f"held: {len(passes)} checks", flush=True)
    sys.exit(1 if broken else 2 if unknown else 0)


if __name__ == "__main__":
    every = {c: old_folders(c) for c in OLD} | {"mixed": mixed()}
    main({name: every[name] for name in [a for a in sys.argv[1:] if not a.startswith("--")] or every})
