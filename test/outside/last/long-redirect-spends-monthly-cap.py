#!/usr/bin/env python3
"""A stranger without the link asks a `share` for a long path, which is redirected, and then posts junk on the same connection. That uses up the monthly-cap.
--control asks for a short path."""
import http.client
from lib import *


def test():
    op = Machine("op")
    op.do("config", "monthly-cap", "20MB")
    share(op, generate("m.gguf"), "--no-profile")
    time.sleep(3)
    statuses = set()
    for _ in range(40):
        try:
            c = http.client.HTTPConnection("127.0.0.1", op.port, timeout=5)
            for method, where, body in [("GET", "/" + "a" * (9 if CONTROL else 6000), None)] + [("POST", "/", bytes(200_000))] * 5:
                c.request(method, where, body)
                answer = c.getresponse()
                answer.read()
                statuses.add(answer.status)
            c.close()
        except (OSError, http.client.HTTPException):
            pass
    time.sleep(12)
    counted = json.loads(op.do("config", "--json"))["traffic"]
    return any("paused" in p for p in op.health() or []), f"the stranger got statuses {statuses}; the count is {counted}"


main(test)
