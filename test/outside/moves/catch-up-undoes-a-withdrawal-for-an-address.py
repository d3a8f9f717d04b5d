#!/usr/bin/env python3
"""G5 and G15, and the help of `catch-up`: it joins the operator's changes with the swarm's, whose change stays only "where both have replaced or withdrawn the same model".

Since the backup, a model has only been published again from another web address, with the same weights. On the restored server, before it has heard from the swarm,
the operator withdraws the model, or with --publish replaces it. `catch-up` lists the old weights again. --control makes an unrelated change instead of the new address."""
import http.server, re, threading
from lib import *


def serve(file):
    data = open(file, "rb").read()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message, disable_nagle_algorithm = "HTTP/1.1", lambda *_: None, True

        def do_GET(self):
            first, end = map(int, re.findall(r"\d+", self.headers["Range"]))
            part = data[first:end + 1]
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(data)}")
            self.send_header("Content-Length", len(part))
            self.send_header("ETag", '"1"')
            self.end_headers()
            self.wfile.write(part)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def test():
    op = Machine("op")
    invite = op.init()
    site = serve(generate("v1.gguf"))
    op.do("publish", site + "/old/m.gguf", "--name", "m", "--no-profile")
    first = op.signed()["models"][0]["manifest"]
    op.start("host", "--new-swarm")
    donor = Machine("donor").start("donate", "--disk", "10MB", "--join", invite)
    back_up(op)
    if CONTROL:
        op.do("ban", "198.51.100.0/24")
    else:
        op.do("publish", site + "/new/m.gguf", "--name", "m", "--no-profile")
    need(op.signed()["models"][0]["manifest"] == first, "the new address gave another version")
    await_heard(op, donor)
    op.stop()
    restore(op)
    if "--publish" in sys.argv:
        op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    else:
        op.do("withdraw", "m")
    op.start("host")
    need(wait(lambda: any("behind" in problem for problem in op.health()), 60, 1), "the server did not notice that it is behind")
    op.do("catch-up")
    back = any(m["manifest"] == first for m in op.signed().get("models") or [])
    return back, "catch-up " + ("lists the old weights again" if back else "kept the change")


main(test)
