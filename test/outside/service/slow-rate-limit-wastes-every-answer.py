#!/usr/bin/env python3
"""E13 says that a web server alone can feed a swarm, and A3 that a chat fails only if a slice has no reachable holder.

The server allows one request every 3 s, and answers the others with 429 and no Retry-After, as nginx's limit_req does. The whole model takes under twenty requests.
A chunk that spans two of an expert's tensors needs two requests. The second is refused, is not repeated, and the answer to the first is thrown away. So the node
fetches the same range again and again, and the chat fails with "no reachable holder". --control adds Retry-After to the refusals.
--redirect has a server that sends Retry-After: 5, but redirects each request to itself. --control then leaves the redirect out."""
from lib import *
import collections, http.server, re, threading

REDIRECT = "--redirect" in sys.argv
GAP = float(os.environ.get("GAP", 5 if REDIRECT else 3))
state, lock, answered = dict(limited=False, next=0), threading.Lock(), collections.Counter()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, log_message, disable_nagle_algorithm = "HTTP/1.1", lambda *_: None, True

    def reply(self, code, headers, body=b""):
        self.send_response(code)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        with lock:
            refused = state["limited"] and time.time() < state["next"]
            if state["limited"] and not refused:
                state["next"] = time.time() + GAP
        if refused:
            return self.reply(429, {"Retry-After": int(GAP)} if CONTROL or REDIRECT else {})
        if state["limited"] and REDIRECT and not CONTROL and self.path == "/m.gguf":
            return self.reply(302, {"Location": "/files/m.gguf"})
        first, end = map(int, re.findall(r"\d+", self.headers["Range"]))
        data = open(path("m.gguf"), "rb").read()
        part = data[first:end + 1]
        answered[first, end] += state["limited"] and end > first
        self.reply(206, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}", "ETag": '"1"'}, part)


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    model = generate("m.gguf", layers=2, experts=4, slice="300kB")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    op.do("publish", f"http://127.0.0.1:{server.server_port}/m.gguf", "--name", "m", "--no-profile")
    op.start("host", "--new-swarm")
    state["limited"], began = True, time.time()
    got = user.attempt("run", "m", "hello", "--max-tokens", "8", "--join", invite, timeout=400)
    return got.stdout != reference(model), (f"after {time.time() - began:.0f} s the chat {'worked' if got.returncode == 0 else 'failed: ' + last(got.stderr)[:90]}; "
                                            f"the server had sent {sum(answered.values())} ranges, one of them {max(answered.values())} times")


main(test)
