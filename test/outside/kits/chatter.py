"""For scripts about a chatter and its files."""
import hashlib
import http.server
import json
import os
import subprocess
import threading
import urllib.error
import urllib.request
from lib import Node, SetUp, generate


def sh(*args):
    if (done := subprocess.run(args, capture_output=True, text=True)).returncode:
        raise SetUp(f"{args}: {done.stderr}")


def digest(path):
    with open(path, "rb") as f:
        return hashlib.file_digest(f, "sha256").hexdigest()


def member(name, host, *flags):
    node = Node(name)
    node.do("join", host.invite, *flags)
    return node


def cached(node):
    return {n for n in os.listdir(f"{node.dir}/chatter/slices") if n[-1].isdigit() and n.count("-") == 2}


def small(name, seed):
    """A synthetic model of about 3 MB."""
    return generate(name, 4, 32, seed, "--slice", "20kB", "--dense", "40kB")


def turn(node, *texts):
    """Sends a conversation that the user begins. Returns the status, the content or the error, and the version."""
    messages = [dict(role=("user", "assistant")[i % 2], content=text) for i, text in enumerate(texts)]
    body = json.dumps(dict(model="m", messages=messages, temperature=0, max_tokens=16)).encode()
    request = urllib.request.Request(f"http://{node.ip}:{node.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"})
    try:
        answer = json.load(urllib.request.urlopen(request, timeout=120))
    except urllib.error.HTTPError as e:
        return e.code, json.load(e)["error"]["message"], None
    return 200, answer["choices"][0]["message"]["content"], answer["kestrel"]["version"]


class Web:
    """A web server on loopback that answers every address with one file, and counts what it sends."""

    def __init__(self, file):
        self.sent, self.paths, data, web = 0, [], open(file, "rb").read(), self

        class OneFile(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def do_GET(self):
                first, end = self.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")
                first, end = int(first), min(int(end or len(data)), len(data) - 1)
                web.paths.append(self.path)
                self.send_response(206)
                for name, value in {"ETag": '"one"', "Content-Range": f"bytes {first}-{end}/{len(data)}", "Content-Length": end + 1 - first}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(data[first:end + 1])
                web.sent += end + 1 - first

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), OneFile)
        server.handle_error = lambda *_: None
        self.url = f"http://127.0.0.1:{server.server_port}/m.gguf"
        threading.Thread(target=server.serve_forever, daemon=True).start()
