"""A small Internet of network namespaces for the real program. Needs root, ip, tc and nft.

No namespace is connected to the machine's own network, so no packet leaves it."""
import itertools, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

KESTREL = os.environ.get("KESTREL", "kestrel")
PORT = int(os.environ.get("PORT", 17000))
PREFIX = f"{os.environ.get('NS_PREFIX', 'tnet')}{os.getpid()}"
CONTROL = "--control" in sys.argv
T0 = time.time()
spaces, children, folder, numbers = [], [], None, itertools.count(1)


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def sh(*command, stdin=None):
    done = subprocess.run(command, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise SetupFailed(f"{' '.join(command)}: {done.stderr[-500:]}")
    return done.stdout


def until(test, seconds, every=0.5):
    """Returns test's first true result, or None after so many seconds."""
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(every)


def need(result, what):
    if not result:
        raise SetupFailed(what)
    return result


class Space:
    def __init__(self):
        self.name, self.etc = f"{PREFIX}-{next(numbers)}", {}
        sh("ip", "netns", "add", self.name)
        spaces.append(self.name)
        self.ip("link set lo up")

    def ip(self, *lines):
        sh("ip", "-n", self.name, "-batch", "-", stdin="\n".join(lines) + "\n")

    def prefix(self):
        inside = ["ip", "netns", "exec", self.name]
        for name, path in self.etc.items():  # `ip netns exec` has made a private mount namespace.
            inside += ["sh", "-c", f'mount --bind {path} /etc/{name} && exec "$@"', "-"]
        return inside

    def do(self, *command, stdin=None):
        return sh(*self.prefix(), *command, stdin=stdin)

    def nft(self, rules):
        self.do("nft", "-f", "-", stdin=rules)

    def spawn(self, *command, **kw):
        children.append(subprocess.Popen(self.prefix() + list(command), stdin=subprocess.DEVNULL, start_new_session=True, **kw))
        return children[-1]

    def use_etc(self, name, text):
        """Gives this machine's programs their own /etc/NAME."""
        self.etc[name] = f"{folder}/{self.name}.{name}"
        with open(self.etc[name], "w") as f:
            f.write(text)

    def use_dns(self, text):
        self.use_etc("resolv.conf", text)

    def plug(self, at, bridge, addr, bits):
        self.at, self.cable, self.addr = at, f"p{self.name.split('-')[-1]}", addr
        at.ip(f"link add {self.cable} up master {bridge} type veth peer name eth0 netns {self.name}")
        self.ip(f"addr add {addr}/{bits} dev eth0", "link set eth0 up")
        return self

    def shape(self, down=None, up=None, queue="200ms"):
        """Limits the link's rates, as in '2mbit'."""
        for where, dev, rate in ((self.at, self.cable, down), (self, "eth0", up)):
            if rate:
                where.do("tc", "qdisc", "replace", "dev", dev, "root", "tbf", "rate", rate, "burst", "16kb", "latency", queue)

    def drop(self, name, *matches):
        """Silently drops what matches, on the way in and through. With no match, ends the fault."""
        name, rules = f"fault_{name}", "".join(f"{m} drop;" for m in matches)
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority -5; {rules} }}\n" for hook in ("input", "forward"))
        self.nft(f"table inet {name} {{}}\ndelete table inet {name}\n" + (f"table inet {name} {{\n{chains}}}\n" if matches else ""))


class Internet(Space):
    """Each machine on it has a /24 of its own in 198.18.0.0/15, unless it is given an address."""
    def __init__(self):
        super().__init__()
        self.ip("link add net up type bridge")
        self.plugs = itertools.count(1)

    def host(self, addr=None):
        return Space().plug(self, "net", addr or f"198.18.{next(self.plugs)}.1", 15)

    def router(self, nat="masquerade"):
        """A home router, with the rules of lab/netns."""
        r = self.host()
        r.ip("link add lan address 02:00:00:00:00:01 up type bridge", "addr add 192.168.1.1/24 dev lan")
        r.do("sysctl", "-qw", "net.ipv4.ip_forward=1")
        r.nft("""table ip router {
            chain prerouting  { type nat hook prerouting priority dstnat; }
            chain postrouting { type nat hook postrouting priority srcnat; oifname eth0 %s; }
            chain input       { type filter hook input priority filter; iifname eth0 drop; }
            chain forward { type filter hook forward priority filter
                iifname eth0 ct state established,related accept
                iifname eth0 ct status dnat accept
                iifname eth0 drop
            }
        }""" % nat)
        r.hosts = itertools.count(2)
        return r

    def home(self, router=None, nat="masquerade"):
        """A machine behind a home router."""
        router = router or self.router(nat)
        h = Space().plug(router, "lan", f"192.168.1.{next(router.hosts)}", 24)
        h.ip("route add default via 192.168.1.1")
        h.router = router
        return h


def forget_flows(router):
    """Empties a router's table of NAT mappings, as its restart does."""
    router.do(sys.executable, "-c", "import socket,struct;s=socket.socket(socket.AF_NETLINK,socket.SOCK_RAW,12);"
              "s.send(struct.pack('IHHIIBBH',20,258,5,1,0,2,0,0));assert struct.unpack_from('i',s.recv(99),16)[0]==0")


class Node:
    """A data folder on a machine."""
    def __init__(self, space, invite=None, port=PORT + 10):
        self.space, self.port, self.dir = space, port, f"{folder}/node{next(numbers)}"
        os.makedirs(self.dir)
        self.base = [KESTREL, "--data", self.dir] + ["--join", invite] * bool(invite)

    def do(self, *args):
        return self.space.do(*self.base, *args, stdin="")

    def start(self, verb, *flags, listen=True, wait=True):
        self.http = f"127.0.0.1:{self.port + 2}"
        flags += ("--listen", f":{self.port}") * listen
        flags += ("--threads", "1") * (verb == "serve")  # `run --threads 1` is refused by a serve that has another value.
        self.process = self.space.spawn(*self.base, "-v", verb, *flags, "--http", self.http, "--json", stdout=subprocess.PIPE, stderr=open(f"{self.dir}/log", "a"), text=True)
        if wait:
            self.banner = need(self.process.stdout.readline(), f"{verb} did not start: {self.log()[-500:]}")
        return self

    def stop(self, sig=signal.SIGKILL):
        self.process.send_signal(sig)
        self.process.wait()

    def log(self):
        return open(f"{self.dir}/log").read()

    def get(self, path):
        return self.space.do(sys.executable, "-c", f"import http.client as h;c=h.HTTPConnection('{self.http}');c.request('GET','{path}');print(c.getresponse().read().decode())")

    def metric(self, name):
        return sum(float(v) for v in re.findall(rf"^{re.escape(name)}\S* (\S+)$", self.get("/metrics"), re.M))

    def command(self, *args, timeout=200):
        """Returns (exit status or None if it hung, output, last line of errors, seconds)."""
        began, log = time.time(), f"{self.dir}/cmd{next(numbers)}"
        p = self.space.spawn(*self.base, "-v", *args, stdout=subprocess.PIPE, stderr=open(log, "w"), text=True)
        self.running = p
        try:
            out, code = p.communicate(timeout=timeout)[0], p.returncode
        except subprocess.TimeoutExpired:
            p.kill()
            out, code = "", None
        self.said = open(log).read()
        lines = [l for l in self.said.splitlines() if l.strip() and "level=" not in l and " DEBUG " not in l] or [""]
        return code, out, lines[-1][-330:], time.time() - began

    def chat(self, file, prompt="hello", *flags, model="m", tokens=8, timeout=200):
        """Returns (whether the reply was that of the full file, what happened)."""
        code, out, error, took = self.command("run", model, prompt, "--max-tokens", str(tokens), "--threads", "1", *flags, timeout=timeout)
        if code == 0:
            right = out == reference(file, prompt, tokens)
            return right, f"{'right' if right else 'WRONG'} reply in {took:.0f} s"
        return False, f"no end in {took:.0f} s" if code is None else f"failed after {took:.0f} s: {error}"

    def status(self):
        code, out, _, _ = self.command("status", "--json", timeout=20)
        return json.loads(out) if code == 0 else {}


references = {}


def reference(file, prompt, tokens):
    if (file, prompt, tokens) not in references:
        references[file, prompt, tokens] = sh(KESTREL, "--data", f"{folder}/ref", "run", "--file", file, "--max-tokens", str(tokens), "--threads", "1", prompt, stdin="")
    return references[file, prompt, tokens]


def generate(*flags):
    path = f"{folder}/model{next(numbers)}.gguf"
    sh(KESTREL, "--data", f"{folder}/ref", "generate", path, *flags)
    return path


SMALL = "--layers", "4", "--experts", "16"


class Swarm:
    """An operator with one model, m. Its tracker and seed are separate processes."""
    def __init__(self, space, file, name=None, *publish):
        self.op = Node(space, port=PORT + 20)
        self.op.do("init", f"{name or space.addr}:{PORT}")
        self.op.do("publish", file, "--name", "m", "--no-profile", *publish)
        self.invite = self.op.do("invite").strip()

    def run(self, verb, port, *flags, space=None):
        n = Node(space or self.op.space, port=port)
        n.base = self.op.base
        return n.start(verb, *flags, listen=False)

    def tracker(self, *flags):
        return self.run("tracker", PORT + 30, "--new-swarm", "--unpaced", *flags)

    def seed(self, *flags, space=None):
        return self.run("seed", PORT + 40, *flags, space=space)

    def member(self, space, port=PORT + 10):
        return Node(space, self.invite, port)


def least_copies(tracker):
    return tracker.metric("kestrel_model_least_copies")


def together(jobs):
    results = [None] * len(jobs)
    def one(i):
        results[i] = jobs[i]()
    threads = [threading.Thread(target=one, args=(i,), daemon=True) for i in range(len(jobs))]
    [t.start() for t in threads], [t.join() for t in threads]
    return results


def main(test):
    """Runs test, which returns (whether the promise held, what it saw)."""
    global folder
    folder = tempfile.mkdtemp(prefix="kestrel-net-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        held, saw = test()
        code, last = 0 if held else 1, f"{'HOLDS' if held else 'BUG'}: {saw}"
    except Exception as e:
        traceback.print_exc()
        code, last = 2, f"SET-UP FAILED: {e}"
    finally:
        for p in children:
            p.kill()
        for p in children:
            p.wait()
        for name in spaces:
            subprocess.run(["ip", "netns", "del", name])
        if os.environ.get("KEEP"):
            print("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print(last, flush=True)
    sys.exit(code)
