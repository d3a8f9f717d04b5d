"""What the scripts about the operator's tools share: a scratch folder, real kestrel processes on loopback, and a verdict."""
import base64, itertools, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request

KESTREL = os.environ.get("KESTREL", "kestrel")
SRC = os.environ.get("KESTREL_SRC", ".")
CONTROL = "--control" in sys.argv
FIRST_PORT = int(os.environ.get("PORT", 15000))
_ports = itertools.cycle(range(FIRST_PORT, FIRST_PORT + 100, 2))
children = []
TMP = None
# Settings of the person who runs the script must not reach the nodes.
ENV = {k: v for k, v in os.environ.items() if not k.startswith("KESTREL_") or k == "KESTREL_LLAMA_DIR"}


class SetupFailed(Exception):
    pass


def need(ok, what):
    if not ok:
        raise SetupFailed(what)


def port():
    """A port, and the one after it."""
    return next(_ports)


def path(*names):
    return os.path.join(TMP, *names)


def wait(what, seconds, step=0.2):
    end = time.time() + seconds
    while True:
        got = what()
        if got or time.time() > end:
            return got
        time.sleep(step)


def generate(name, seed=1, layers=2, experts=8, slice="20kB", dense="40kB"):
    done = subprocess.run([KESTREL, "--data", path("none"), "generate", path(name), "--layers", str(layers), "--experts", str(experts), "--top-k", "2",
                           "--slice", slice, "--dense", dense, "--seed", str(seed)], capture_output=True, text=True, env=ENV)
    need(done.returncode == 0, "generate: " + done.stderr)
    return path(name)


def reference(file, prompt="hello", tokens=8):
    done = subprocess.run([KESTREL, "--data", path("none"), "run", "--file", file, prompt, "--max-tokens", str(tokens)],
                          capture_output=True, text=True, stdin=subprocess.DEVNULL, env=ENV)
    need(done.returncode == 0, "run --file: " + done.stderr)
    return done.stdout


def catalogue(file):
    """The contents of a signed catalogue, with its charter decoded, or None."""
    try:
        c = json.loads(base64.b64decode(json.load(open(file))["payload"]))
    except (OSError, ValueError):
        return None
    c["charter"] = json.loads(base64.b64decode(c["charter"]["payload"]))
    return c


def last(text):
    return (text.strip().splitlines() or [""])[-1].replace(TMP, "")[:300]


class Machine:
    """A data folder, and at most one long-running process in it."""

    def __init__(self, name, program=None, netns=None):
        self.prefix = ["ip", "netns", "exec", netns] if netns else []
        self.name, self.dir, self.program, self.process = name, path(name), program or KESTREL, None
        self.port, self.http = port(), port()

    def file(self, *names):
        return os.path.join(self.dir, *names)

    def spawn(self, *args, **more):
        p = subprocess.Popen([*self.prefix, self.program, "--data", self.dir, *args], stdin=subprocess.DEVNULL, text=True, env=ENV,
                             **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **more})
        children.append(p)
        return p

    def attempt(self, *args, timeout=120):
        p = self.spawn(*args)
        out, err = p.communicate(timeout=timeout)
        children.remove(p)
        return subprocess.CompletedProcess(args, p.returncode, out, err)

    def do(self, *args):
        done = self.attempt(*args)
        need(done.returncode == 0, f"{self.name}: kestrel {' '.join(args)[:80]}: {last(done.stderr)}")
        return done.stdout.strip()

    def init(self):
        return self.do("init", f"127.0.0.1:{self.port}")

    def try_start(self, verb, *args):
        listen = self.port + 1 if verb == "seed" else self.port
        self.process = self.spawn(verb, *args, "--listen", f"127.0.0.1:{listen}", "--http", f"127.0.0.1:{self.http}", "--json",
                                  stderr=open(self.dir + ".log", "a"))
        line = self.process.stdout.readline()
        self.started = json.loads(line) if line else None
        return self.started

    def start(self, verb, *args):
        need(self.try_start(verb, *args), f"{self.name}: kestrel {verb} did not start: {last(self.log())}")
        return self

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(30)

    def log(self):
        return open(self.dir + ".log", errors="replace").read()

    def health(self):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{self.http}/healthz", timeout=5))["problems"]
        except urllib.error.HTTPError as e:
            return json.load(e)["problems"]

    def signed(self):
        return catalogue(self.file("operator", "catalog.json"))

    def heard(self, role):
        """The catalogue that the node in this role has saved."""
        for folder, _, names in os.walk(self.file(role)):
            if "catalog.json" in names:
                return catalogue(os.path.join(folder, "catalog.json"))

    def version(self, role):
        return (self.heard(role) or {}).get("version", 0)

    def chat(self, model, *flags, prompt="hello", tokens=8, patience="10s"):
        return self.attempt("run", model, prompt, "--max-tokens", str(tokens), "--patience", patience, "--listen", f"127.0.0.1:{self.port}", *flags)


def older():
    """The program of 0c4d4d6: $KESTREL_0C4D4D6, or one built from the source tree's history."""
    if program := os.environ.get("KESTREL_0C4D4D6"):
        return program
    os.mkdir(path("source"))
    subprocess.run(f"git -C '{SRC}' archive 0c4d4d6 | tar -x -C '{path('source')}'", shell=True, check=True)
    subprocess.run(["go", "build", "-C", path("source"), "-o", path("older"), "./cmd/kestrel"], check=True)
    return path("older")


def back_up(op):
    """Copies what the guide says to keep."""
    shutil.copytree(op.file("operator"), path("backup", "operator"))
    for role in ("tracker", "seed"):
        os.mkdir(path("backup", role))
        shutil.copy(op.file(role, "identity.key"), path("backup", role))


def restore(op):
    shutil.rmtree(op.dir)
    shutil.copytree(path("backup"), op.dir)


def await_heard(op, donor):
    need(wait(lambda: donor.version("donor") == op.signed()["version"], 30), "the donor did not get the catalogue")


def share(op, *args):
    """Starts kestrel share on loopback, and returns its link."""
    op.process = op.spawn("share", *args, "--address", f"127.0.0.1:{op.port}", "--listen", f"127.0.0.1:{op.port}", "--http", f"127.0.0.1:{op.http}", "--json",
                          stderr=open(op.dir + ".log", "a"))
    line = op.process.stdout.readline()
    need(line, "kestrel share did not start: " + last(op.log()))
    return json.loads(line)["link"]


def main(test):
    """Runs test, which returns whether the bug showed and what it saw."""
    global TMP
    TMP = tempfile.mkdtemp(prefix="kestrel-operator-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, saw = test()
        code, line = int(bool(shown)), ("BUG: " if shown else "held: ") + saw
    except SetupFailed as e:
        code, line = 2, f"set-up failed: {e}"
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"set-up failed: {e!r}"
    finally:
        for p in children:
            if p.poll() is None:
                p.kill()
                p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(TMP, ignore_errors=True)
    print(line.replace(TMP, ""))
    sys.exit(code)


def fill(op, invite, donors=3):
    """Starts donors, and waits until they hold three copies."""
    made = [Machine(f"donor{i}").start("donate", "--disk", "10MB", "--join", invite) for i in range(donors)]
    need(wait(lambda: "ready to announce" in op.attempt("status").stdout, 90, 1), "the donors did not get three copies")
    return made


def second_tracker(op, invite):
    second = Machine("second").start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}")
    return second


def api_chat(machine, model):
    """Asks a running `serve`, and returns the answer's JSON."""
    body = json.dumps({"model": model, "messages": [{"role": "user", "content": f"hello {time.time()}"}], "max_tokens": 4, "temperature": 0}).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{machine.http}/v1/chat/completions", body, {"Content-Type": "application/json"})
    try:
        return json.load(urllib.request.urlopen(request, timeout=100))
    except urllib.error.HTTPError as e:
        return json.load(e)


OLD_IP, NEW_IP = "203.0.113.1", "198.51.100.1"


def enter_namespace():
    """Runs this script again with a network and mounts of its own, which needs root. Two servers can then use the same port."""
    if not os.environ.get("IN_NAMESPACE"):
        if subprocess.run(["unshare", "-n", "-m", "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    subprocess.run(f"ip link set lo up && ip addr add {OLD_IP}/32 dev lo && ip addr add {NEW_IP}/32 dev lo", shell=True, check=True)


class Move:
    """A running swarm, whose server is to move to another IP address and keep its port."""

    def __init__(self, name=OLD_IP):
        self.old, self.new, self.user = Machine("old"), Machine("new"), Machine("user")
        self.port = self.old.port
        self.invite = self.old.do("init", f"{name}:{self.port}")
        self.old.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
        self.host(self.old, "--new-swarm")
        self.donors = [self.volunteer(Machine(f"donor{i}"), "donate", "--disk", "10MB") for i in range(3)]
        need(wait(lambda: self.copied(self.old), 60, 1), "the donors did not get three copies")
        self.volunteer(self.user, "serve")
        self.first = api_chat(self.user, "m")["kestrel"]["version"]

    def launch(self, m, listen, *args):
        m.process = m.spawn(*args, "--listen", listen, "--http", f"127.0.0.1:{m.http}", "--json", stderr=open(m.dir + ".log", "a"))
        line = m.process.stdout.readline()
        need(line, f"{m.name} did not start: {last(m.log())}")
        m.started = json.loads(line)
        return m

    def host(self, m, *flags):
        self.launch(m, f"{OLD_IP if m is self.old else NEW_IP}:{self.port}", "host", *flags)

    def volunteer(self, m, *args):
        return self.launch(m, f":{m.port}", *args, "--join", self.invite)

    def copied(self, server):
        return "ready to announce" in server.attempt("status").stdout

    def copy_folder(self):
        back_up(self.old)
        shutil.copytree(path("backup"), self.new.dir)

    def readdress(self, address=NEW_IP):
        self.new.do("trackers", "--add", f"{self.old.started['id']}@{address}:{self.port}")

    def verdict(self):
        """Replaces the model on the new server, and returns whether the swarm failed to follow, and what it did."""
        self.new.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
        copied = wait(lambda: self.copied(self.new), int(os.environ.get("WAIT", 70)), 1)
        heard = sum(d.version("donor") == self.new.signed()["version"] for d in self.donors)
        answer = api_chat(self.user, "m")
        got = answer.get("kestrel")
        stale = got and got["version"] == self.first
        chat = f"got the {'replaced' if stale else 'new'} version with confirmed={got['confirmed']}" if got else "failed: " + answer["error"]["message"][:70]
        return not copied or not got or stale, (f"{heard} of 3 donors have the new catalogue; the new version has {'' if copied else 'not '}got three copies; "
                                                f"a new conversation {chat}; the old seed has {'' if 'stopped serving' in self.old.log() else 'not '}paused itself")
