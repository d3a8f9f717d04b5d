"""For scripts about proofs and deletions."""
import contextlib
import http.server
import json
import os
import re
import signal
import ssl
import subprocess
import threading
import lib
from lib import ROOT, SetUp


class Web(http.server.ThreadingHTTPServer):
    """A web server. answer(path) gives a file to send, or a status and its headers."""
    request_queue_size, daemon_threads = 128, True

    def __init__(self, ip, port, answer, certificate=None):
        super().__init__((ip, port), _Handler)
        self.answer, self.statuses = answer, []
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Clients may hang up at any time."""


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        answer, body = self.server.answer(self.path), b""
        if isinstance(answer, str):
            size, wanted = os.path.getsize(answer), self.headers.get("Range")
            first, last = (wanted or "bytes=0-").removeprefix("bytes=").split("-")
            first, last = int(first), min(int(last or size), size - 1)
            with open(answer, "rb") as f:
                f.seek(first)
                body = f.read(last - first + 1)
            answer = 206 if wanted else 200, {"ETag": '"one"', "X-Repo-Commit": "a" * 40, "Content-Range": f"bytes {first}-{last}/{size}"}
        self.server.statuses.append(answer[0])
        self.send_response(answer[0])
        for name, value in {**answer[1], "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_HEAD = do_GET


@contextlib.contextmanager
def failing(node, calls, error, *paths):
    """Makes some system calls of a node fail, on the given files only."""
    trace = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-p", str(node.process.pid), "-e", f"trace={calls}", "-e", f"inject={calls}:error={error}",
                              *[word for path in paths for word in ("-P", path)]], stderr=subprocess.PIPE, text=True)
    lib._children.append(trace)
    if "attached" not in (line := trace.stderr.readline()):
        raise SetUp(f"strace: {line}")
    threading.Thread(target=trace.stderr.read, daemon=True).start()
    try:
        yield
    finally:
        trace.send_signal(signal.SIGINT)
        trace.wait()


def donors_of(swarm, count, disk, *flags, first=0):
    """Starts donors, each in a network of its own."""
    return [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate(disk, *flags) for i in range(first, first + count)]


def size(names):
    return sum(int(name.split("-")[1]) for name in names)


def held(donors):
    return set().union(*[d.slices() for d in donors])


def version_of(node, name):
    return next(m["version"] for m in json.loads(node.do("list", "--json").stdout)["models"] if m["name"] == name)


def use_a_little(user, name):
    """Leaves a user with ten slices of a model, however many its chat has prefetched, and returns that version's full name."""
    user.chat(name, tokens=1)
    folder = f"{user.dir}/chatter/slices"
    for file in sorted(f for f in os.listdir(folder) if re.match(r"[0-9a-f]{64}-", f))[10:]:
        os.remove(f"{folder}/{file}")
    return f"{name}@{version_of(user, name)}"


def importer_of(swarm, path, name="importer", ip="127.9.9.1"):
    """Starts a donor that has imported its own copy of the model m."""
    node = swarm.member(name, ip=ip)
    node.do("import", "m", lib.shutil.copy(path, f"{ROOT}/{name}.gguf"))
    return node.donate("50MB")


def damage(path, donor, names):
    """Flips some bytes of each of a donor's named slices, in the model's file."""
    with open(path, "r+b") as f:
        data = f.read()
        for name in names:
            piece = open(f"{donor.dir}/donor/slices/{name}", "rb").read(1064)[1000:]
            f.seek(data.index(piece))
            f.write(bytes(byte ^ 255 for byte in piece))


def publish_on_web(swarm, name):
    swarm.operator.do("publish", f"http://127.0.0.1:8020/{name}.gguf", "--name", name, "--no-profile", "--trust-http")
