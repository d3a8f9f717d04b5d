"""A small swarm of real kestrel processes on loopback, for the scripts in this folder."""
import collections, http.server, itertools, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.error, urllib.request

KESTREL = os.environ.get("KESTREL", "kestrel")
CONTROL = "--control" in sys.argv
_ports = itertools.count(int(os.environ.get("PORT", 12000)), 3)
_children, _mounts, _began = [], [], time.time()
ROOT = tempfile.mkdtemp(prefix="kc-")
os.chmod(ROOT, 0o755)
ENV = {k: v for k, v in os.environ.items() if not k.startswith("KESTREL")} | {"HOME": ROOT, "XDG_CONFIG_HOME": f"{ROOT}/xdg"}


class SetUp(Exception):
    pass


def say(*words):
    print(f"[{time.time() - _began:5.1f}]", *words, flush=True)


def wait(condition, seconds, every=0.5):
    """Returns the first true value of condition(), or None after that many seconds."""
    end = time.time() + seconds
    while not (value := condition()):
        if time.time() > end:
            return None
        time.sleep(every)
    return value


def need(condition, seconds, what):
    if not (value := wait(condition, seconds)):
        raise SetUp(f"waited {seconds} s for {what}")
    return value


def generate(name, layers, experts, seed=1, *flags):
    path = f"{ROOT}/{name}.gguf"
    subprocess.run([KESTREL, "generate", path, "--layers", str(layers), "--experts", str(experts), "--seed", str(seed), *flags], check=True, capture_output=True, env=ENV)
    return path


def tmpfs(path, size):
    os.makedirs(path, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path]).returncode:
        raise SetUp("cannot mount a tmpfs; this script needs root")
    _mounts.append(path)


class Node:
    def __init__(self, name, invite=None, ip="127.0.0.1", user=None, port=None):
        self.name, self.dir, self.port, self.ip, self.user, self.process = name, f"{ROOT}/{name}", port or next(_ports), ip, user, None
        os.makedirs(self.dir, exist_ok=True)
        if user:
            os.chown(self.dir, user, user)
        self.command = [KESTREL, "--data", self.dir] + ["--join", invite] * bool(invite)
        self.listen = ["--listen", f"{ip}:{self.port}"]

    def _as(self):
        return dict(env=ENV, stdin=subprocess.DEVNULL, **(dict(user=self.user, group=self.user, extra_groups=[]) if self.user else {}))

    def do(self, *args, check=True, timeout=150):
        done = subprocess.run(self.command + list(args), capture_output=True, text=True, timeout=timeout, **self._as())
        if check and done.returncode:
            raise SetUp(f"{self.name} {args}: {done.stderr[-400:]}")
        return done

    def spawn(self, *args):
        p = subprocess.Popen(self.command + list(args), stdout=subprocess.PIPE, stderr=open(f"{ROOT}/{self.name}.log", "a"), text=True, **self._as())
        _children.append(p)
        return p

    def start(self, *args):
        self.process = self.spawn("-v", *args, "--http", f"{self.ip}:{self.port + 2}", "--json")
        line = self.process.stdout.readline()
        if not line:
            raise SetUp(f"{self.name} did not start: {self.log()[-400:]}")
        self.id = json.loads(line).get("id")
        return self

    def donate(self, disk, *flags):
        return self.start("donate", *(["--disk", str(disk)] if disk else []), *self.listen, *flags)

    def signal(self, which):
        self.process.send_signal(which)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def log(self):
        return open(f"{ROOT}/{self.name}.log").read()

    def slices(self):
        """The names of the finished slice files that are in the donor's folder."""
        try:
            return {n for n in os.listdir(f"{self.dir}/donor/slices") if re.fullmatch(r"[0-9a-f]{64}-\d+-\d+", n)}
        except FileNotFoundError:
            return set()

    def healthz(self):
        try:
            return urllib.request.urlopen(f"http://{self.ip}:{self.port + 2}/healthz", timeout=5).status
        except urllib.error.HTTPError as e:
            return e.code


class Swarm:
    """An operator whose tracker and seed are separate processes."""

    def __init__(self, **models):
        self.operator, self.tracker = Node("operator"), Node("tracker")
        self.operator.do("init", f"127.0.0.1:{self.tracker.port}")
        self.tracker.command = self.operator.command
        self.seed = Node("seed")
        self.seed.command = self.operator.command
        self.seed.listen = ["--listen", f"127.0.0.1:{self.tracker.port + 1}"]
        for name, path in models.items():
            self.publish(name, path)
        self.invite = self.operator.do("invite").stdout.strip()

    def publish(self, name, path):
        return json.loads(self.operator.do("publish", path, "--name", name, "--no-profile", "--json").stdout)

    def start(self, *tracker_flags, seed_flags=()):
        self.tracker.start("tracker", "--new-swarm", *self.tracker.listen, *tracker_flags)
        self.start_seed(*seed_flags)
        return self

    def start_seed(self, *flags):
        self.seed.start("seed", *self.seed.listen, *flags)

    def member(self, name, **how):
        return Node(name, self.invite, **how)

    def status(self):
        done = self.operator.do("status", "--json", check=False)
        return json.loads(done.stdout) if done.returncode == 0 else dict(models=[], ready=False, donors=0, suspects=0, at_rest=False)

    def model(self, name):
        return next((m for m in self.status()["models"] if m["name"] == name), dict(least_copies=0, by_copies=[], slices=-1))

    def least(self, name):
        return self.model(name)["least_copies"]

    def brief(self):
        s = self.status()
        models = "; ".join(f"{m['name']}: slices by copies {m['by_copies']}" + f", causes {m['by_cause']}" * bool(m.get("at_risk")) for m in s["models"])
        return f"{models}; donors {s['donors']}, suspects {s['suspects']}, free {s.get('free_bytes')}, lack {s.get('lack', {}).get('bytes')}, orders {s.get('orders')}"


def web_server(path, state):
    """Serves a file with Range requests, or 404 while state["gone"], and returns its URL."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message, disable_nagle_algorithm = "HTTP/1.1", lambda *_: None, True

        def do_GET(self):
            if state["gone"]:
                return self.send_error(404)
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            with open(path, "rb") as f:
                size, data = os.fstat(f.fileno()).st_size, os.pread(f.fileno(), last + 1 - first, first)
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{first + len(data) - 1}/{size}")
            self.send_header("Content-Length", len(data))
            self.send_header("ETag", '"1"')
            self.end_headers()
            self.wfile.write(data)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", Node("web").port), Handler, False)
    server.request_queue_size, server.handle_error, server.allow_reuse_address = 128, lambda *_: None, True
    server.server_bind(), server.server_activate()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/web.gguf"


def copies(donors, names):
    """For each of the named slices, how many of the donors have a file of it."""
    found = collections.Counter(n for d in donors for n in d.slices())
    return {n: found[n] for n in names}


def histogram(donors, names):
    return dict(sorted(collections.Counter(copies(donors, names).values()).items()))


def main(scenario):
    """Runs scenario, which returns (whether the bug showed, what it saw)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        showed, words = scenario()
        code, words = int(bool(showed)), ("BUG: " if showed else "held: ") + words
    except Exception as e:
        traceback.print_exc()
        code, words = 2, f"set-up failed: {e}"
    finally:
        for p in _children:
            if p.poll() is None:
                p.kill()
                p.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for name in os.listdir(ROOT):
                if name.endswith(".log"):
                    shutil.copy(f"{ROOT}/{name}", keep)
        for path in _mounts:
            subprocess.run(["umount", "-l", path])
        shutil.rmtree(ROOT, ignore_errors=True)
    print(words, flush=True)
    sys.exit(code)
