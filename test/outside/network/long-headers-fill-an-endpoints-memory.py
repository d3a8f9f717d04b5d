#!/usr/bin/env python3
"""A stranger who has no key sends `serve` HTTP headers that never end. This measures what that costs."""
import socket, time
import seclib as lib
from seclib import Node, rss

CONNECTIONS, FIELDS = 100, 10 if lib.CONTROL else 120_000


def test():
    op = lib.swarm()
    user = Node("user", op.do("invite").strip())
    op.start("host", "--new-swarm")
    serve = user.start("serve", "--api-key", "a-long-enough-secret")
    time.sleep(1)
    before, kept = rss(serve), []
    request = b"GET / HTTP/1.1\r\nHost: x\r\n" + b"".join(b"%x:\r\n" % i for i in range(FIELDS))
    for _ in range(CONNECTIONS):
        kept.append(socket.create_connection(("127.0.0.1", int(user.url.rpartition(":")[2])), source_address=("127.9.1.1", 0)))
        try:
            kept[-1].sendall(request)
        except OSError:
            pass
    time.sleep(5)
    peak = rss(serve, "VmHWM")
    if peak is None:
        return True, "serve died"
    return peak - before > 150, f"{CONNECTIONS} connections sent up to {CONNECTIONS * len(request) / 1e6:.0f} MB, and serve grew by {peak - before:.0f} MB"


lib.main(test)
