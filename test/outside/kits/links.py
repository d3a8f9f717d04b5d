"""A small Internet of network namespaces, with stand-ins for web servers, name servers and proxies.

The script's own namespace is the backbone. Nothing in it leads to a real network."""
import concurrent.futures
import ctypes
import http.client
import http.server
import itertools
import os
import re
import select
import socket
import ssl
import struct
import subprocess
import threading
import time
import urllib.parse

from lib import ENV, KESTREL, ROOT, Node, SetUp, generate, last, need, tmpfs

_numbers = itertools.count(1)


def sh(*command, stdin=None):
    done = subprocess.run(command, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise SetUp(f"{' '.join(command)}: {done.stderr[-400:]}")
    return done.stdout


def background(work, *args):
    """Returns a future of work(*args), which runs in a thread that does not keep the script alive."""
    future = concurrent.futures.Future()

    def run():
        try:
            future.set_result(work(*args))
        except Exception as e:
            future.set_exception(e)
    threading.Thread(target=run, daemon=True).start()
    return future


class Machine:
    """A network namespace. With no router it has a public address, in a /24 of its own."""

    def __init__(self, router=None):
        n = next(_numbers)
        if n == 1:
            if sh("ip", "route"):
                raise SetUp("this script must run in namespaces of its own")
            tmpfs("/run", "1m")
            sh("ip", "link", "add", "net", "up", "type", "bridge")
            sh("ip", "addr", "add", "198.18.0.1/16", "dev", "net")
            sh("sysctl", "-qw", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.send_redirects=0", "net.ipv4.conf.net.send_redirects=0")
        self.name, self.cable, self.router, self.etc = f"m{n}", f"p{n}", router, {}
        sh("ip", "netns", "add", self.name)
        self.outside = router.prefix() if router else []
        sh(*self.outside, "ip", "link", "add", self.cable, "up", "master", "lan" if router else "net", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        self.ip("link set lo up", "link set eth0 up")
        self.move(f"{router.inside_net}.{n + 1}" if router else f"198.18.{n}.1")
        self.put("resolv.conf", "nameserver 127.0.0.1\n")
        self.put("hosts", "127.0.0.1 localhost\n")

    def move(self, address):
        """Gives the machine another address, in place of its present one."""
        self.address, gateway = address, f"{self.router.inside_net}.1" if self.router else "198.18.0.1"
        self.ip("addr flush dev eth0 scope global", f"addr add {address}/24 dev eth0", f"route replace default via {gateway} dev eth0 onlink")

    def prefix(self):
        mounts = "".join(f"mount --bind {path} /etc/{name} && " for name, path in self.etc.items())
        return ["ip", "netns", "exec", self.name, "sh", "-c", mounts + 'exec "$@"', "-"]

    def do(self, *command, stdin=None):
        return sh(*self.prefix(), *command, stdin=stdin)

    def ip(self, *lines):
        self.do("ip", "-batch", "-", stdin="\n".join(lines) + "\n")

    def put(self, name, text):
        """Gives the machine's programs their own /etc/NAME."""
        path = self.etc[name] = f"{ROOT}/{self.name}.{name}"
        with open(path, "w") as f:
            f.write(text)

    def shape(self, down=None, up=None):
        for where, device, rate in ((self.outside, self.cable, down), (self.prefix(), "eth0", up)):
            if rate:
                sh(*where, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", rate, "burst", "16kb", "latency", "200ms")

    def drop(self, *matches):
        """Silently drops what matches, on the way in and through. With no match it ends that."""
        rules = "".join(f"{m} drop;" for m in matches)
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority -5; {rules} }}\n" for hook in ("input", "forward"))
        self.do("nft", "-f", "-", stdin=f"table inet fault {{}}\ndelete table inet fault\ntable inet fault {{\n{chains}}}\n")

    def bytes(self):
        """What the machine has received and sent."""
        fields = re.search(r"eth0:(.*)", self.do("cat", "/proc/net/dev"))[1].split()
        return int(fields[0]), int(fields[8])

    def inside(self, work):
        """Returns work(), whose sockets belong to this machine."""
        def enter():
            with open(f"/run/netns/{self.name}") as space:
                if ctypes.CDLL(None).setns(space.fileno(), 0x40000000):  # CLONE_NEWNET
                    raise SetUp("cannot enter a network namespace")
            return work()
        return background(enter).result()


class Router(Machine):
    """A home router. With "masquerade fully-random" its NAT is symmetric."""

    inside_net = "192.168.1"

    def __init__(self, nat="masquerade", carrier=None):
        super().__init__(carrier)
        self.ip("link add lan address 02:00:00:00:00:01 up type bridge", f"addr add {self.inside_net}.1/24 dev lan")
        self.do("sysctl", "-qw", "net.ipv4.ip_forward=1")
        self.do("nft", "-f", "-", stdin="""table ip router {
            chain prerouting  { type nat hook prerouting priority dstnat; }
            chain postrouting { type nat hook postrouting priority srcnat; oifname eth0 %s; }
            chain input       { type filter hook input priority filter; iifname eth0 ct state new drop; }
            chain forward     { type filter hook forward priority filter; iifname eth0 ct state established,related accept; iifname eth0 drop; }
        }""" % nat)


class Carrier(Router):
    """A provider's NAT, whose one public address several homes share."""

    inside_net = "100.64.0"


def home(nat="masquerade"):
    return Machine(Router(nat))


class Member(Node):
    """A data folder on a machine. Its nodes listen on every address, as they do by default."""

    def __init__(self, name, machine, invite=None, **variables):
        super().__init__(name, invite)
        self.machine, self.listen = machine, ["--listen", f":{self.port}"]
        self.command = machine.prefix() + ["env", *(f"{k}={v}" for k, v in variables.items())] + self.command

    def attempt(self, *args, timeout=150):
        """Returns the exit status (None if there was none in time), the output, the last error and the seconds."""
        began, p = time.time(), self.spawn("-v", *args)
        try:
            out, status = p.communicate(timeout=timeout)[0], p.returncode
        except subprocess.TimeoutExpired:
            p.kill()
            p.wait()
            out, status = "", None
        words = [line for line in self.log().splitlines() if not re.search(r"level=|\b(DEBUG|INFO|WARN)\b", line)]
        return status, out, last("\n".join(words)[-4000:].replace("check the connection, or try again later", "...")), time.time() - began

    def ask(self, file, *flags, model="m", prompt="hello", tokens=8, timeout=150):
        """Returns whether the reply was that of the full file, and what happened."""
        status, out, error, took = self.attempt("run", model, prompt, "--max-tokens", str(tokens), *flags, timeout=timeout)
        if status == 0:
            right = out == reference(file, prompt, tokens)
            return right, f"a {'right' if right else 'WRONG'} reply in {took:.0f} s"
        return False, f"no end in {took:.0f} s" if status is None else f"failed after {took:.0f} s: {error}"

    def get(self, path):
        def fetch():
            c = http.client.HTTPConnection("127.0.0.1", self.port + 2, timeout=10)
            c.request("GET", path)
            return c.getresponse().read().decode()
        return self.machine.inside(fetch)

    def metric(self, name):
        return sum(float(v) for v in re.findall(rf"^{re.escape(name)}\S* (\S+)$", self.get("/metrics"), re.M))

    def cached(self):
        """The names of the finished slice files that are in the chatter's folder."""
        try:
            return {n for n in os.listdir(f"{self.dir}/chatter/slices") if re.fullmatch(r"[0-9a-f]{64}-\d+-\d+", n)}
        except FileNotFoundError:
            return set()


class Operator(Member):
    """An operator on the Internet, whose tracker and seed are separate processes."""

    def __init__(self, machine=None, **variables):
        super().__init__("operator", machine or Machine(), **variables)
        self.invite = self.do("init", f"{self.machine.address}:{self.port}").stdout.strip()
        self.tracker, self.seed = Member("tracker", self.machine), Member("seed", self.machine)
        self.tracker.command = self.seed.command = self.command

    def publish(self, source, *flags, name="m"):
        self.do("publish", source, "--name", name, "--no-profile", *["--trust-http"] * source.startswith("http:"), *flags)
        return self

    def run(self, *seed_flags, tracker_flags=()):
        self.tracker.start("tracker", "--new-swarm", "--unpaced", *tracker_flags)
        self.seed.start("seed", *seed_flags)
        return self

    def member(self, name, machine=None, **variables):
        return Member(name, machine or Machine(), self.invite, **variables)


def reference(file, prompt="hello", tokens=8):
    return subprocess.run([KESTREL, "--data", f"{ROOT}/reference{next(_numbers)}", "run", "--file", file, "--max-tokens", str(tokens), prompt],
                          env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True).stdout


class Server(http.server.ThreadingHTTPServer):
    request_queue_size, daemon_threads = 128, True

    def handle_error(self, *_):
        """Clients may hang up at any time."""


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, code, headers=None, body=b""):
        if headers is None:
            headers = {}
        self.send_response_only(code)
        for name, value in {"Date": self.date_time_string(), **headers, "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)


class Web:
    """A web server that answers every address with one file. Set fault to a function of (request, answer) that returns another answer."""

    def __init__(self, file, machine=None, port=80, tls=None):
        self.machine, self.requests, self.fault, web = machine or Machine(), [], None, self

        class OneFile(Handler):
            def do_GET(self):
                size, wanted = os.path.getsize(file), self.headers.get("Range")
                first, end = (wanted or "bytes=0-").removeprefix("bytes=").split("-")
                first, end = int(first), min(int(end or size), size - 1)
                web.requests.append((time.time(), self.client_address[0], first, end + 1 - first))
                with open(file, "rb") as f:
                    f.seek(first)
                    answer = 206 if wanted else 200, {"ETag": '"one"', "Content-Range": f"bytes {first}-{end}/{size}"}, f.read(end + 1 - first)
                self.answer(*(web.fault and web.fault(self, answer) or answer))
            do_HEAD = do_GET

        self.server = self.machine.inside(lambda: Server(("", port), OneFile))
        if tls:
            self.server.socket = self.machine.inside(lambda: tls.wrap_socket(self.server.socket, server_side=True, do_handshake_on_connect=False))
        background(self.server.serve_forever)


class Names:
    """A name server. Its table gives each name a list of IPv4 addresses, and it answers after delay seconds."""

    def __init__(self, table, machine=None):
        self.machine, self.table, self.delay = machine or Machine(), table, 0
        self.socket = self.machine.inside(lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        self.socket.bind((self.machine.address, 53))
        self.line = f"nameserver {self.machine.address}\n"
        background(self.serve)

    def serve(self):
        while True:
            query, sender = self.socket.recvfrom(1500)
            at, labels = 12, []
            while query[at]:
                labels.append(query[at + 1:at + 1 + query[at]].decode())
                at += 1 + query[at]
            known = self.table.get(".".join(labels).lower())
            found = known if known and query[at + 1:at + 3] == b"\0\1" else []
            records = b"".join(b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 60, 4) + socket.inet_aton(a) for a in found)
            reply = query[:2] + struct.pack(">5H", 0x8180 if known else 0x8183, 1, len(found), 0, 0) + query[12:at + 5] + records
            timer = threading.Timer(self.delay, self.socket.sendto, (reply, sender))
            timer.daemon = True
            timer.start()


class Proxy:
    """A forward proxy, which resolves names by its table. It records the addresses that it is led to."""

    def __init__(self, machine, table):
        self.called, self.url, proxy = [], f"http://{machine.address}:3128", self

        def connect(host, port):
            address = table.get(host, [host])[0]
            proxy.called.append(address)
            return machine.inside(lambda: socket.create_connection((address, int(port)), 10))

        class Forward(Handler):
            def do_CONNECT(self):
                with connect(*self.path.rsplit(":", 1)) as far:
                    self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                    other, self.close_connection = {far: self.connection, self.connection: far}, True
                    while data := (ready := select.select(other, [], [])[0][0]).recv(1 << 16):
                        other[ready].sendall(data)

            def do_GET(self):
                url = urllib.parse.urlsplit(self.path)
                far = http.client.HTTPConnection(url.hostname)
                far.sock = connect(url.hostname, url.port or 80)
                far.request(self.command, url.path, headers=dict(self.headers))
                got = far.getresponse()
                self.answer(got.status, {k: v for k, v in got.getheaders() if k != "Content-Length"}, got.read())
                far.close()

        background(machine.inside(lambda: Server(("", 3128), Forward)).serve_forever)


def web_swarm(file, https=False):
    """A swarm whose one model comes from models.example. Returns its operator, that server, and the name server."""
    tls = None
    if https:
        key, ENV["SSL_CERT_FILE"] = f"{ROOT}/web.key", f"{ROOT}/web.pem"
        sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", ENV["SSL_CERT_FILE"], "-subj", "/CN=models.example",
           "-addext", "subjectAltName=DNS:models.example")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(ENV["SSL_CERT_FILE"], key)
    web = Web(file, port=443 if https else 80, tls=tls)
    names = Names({"models.example": [web.machine.address]})
    machine = Machine()
    machine.put("resolv.conf", names.line)
    return Operator(machine).publish(f"http{'s' * https}://models.example/m.gguf").run(), web, names


def proxy_is_led_home(resolvable, delay):
    """The model's name leads to another machine of a volunteer's home. Reports whether a chat has the home's proxy call that."""
    file = generate("m", 2, 8)
    operator, _, names = web_swarm(file, https=True)
    machine = home()
    neighbour = Machine(machine.router)
    Web(file, neighbour, port=443)
    proxy = Proxy(Machine(machine.router), {"models.example": [neighbour.address]})
    own = Names({"models.example": [neighbour.address]} if resolvable else {})
    own.delay = delay
    machine.put("resolv.conf", own.line)
    _, words = operator.member("chatter", machine, HTTPS_PROXY=proxy.url).ask(file, "--patience", "15s")
    calls = proxy.called.count(neighbour.address)
    return calls, f"the proxy was sent to {neighbour.address} {calls} times; the chat {words}"


class Listener:
    """A TCP service that is not Kestrel. It records who connects, and the first bytes that they send."""

    def __init__(self, machine, port):
        self.calls, self.socket = [], machine.inside(lambda: socket.create_server(("", port)))
        background(self.serve)

    def serve(self):
        while True:
            connection, (caller, _) = self.socket.accept()
            with connection:
                self.calls.append((caller, connection.recv(4096) if select.select([connection], [], [], 1)[0] else b""))


def stock(operator, *donors):
    """Starts the donors, and waits until each has every slice."""
    for donor in donors:
        donor.donate("2GB")
    need(lambda: operator.tracker.metric("kestrel_model_least_copies") >= len(donors), 90, "the donors' copies")
