#!/usr/bin/env python3
"""E13: a web server alone can feed a swarm. This one answers a request every 5 s, and refuses the others with `Retry-After: 5`.

A slice takes three requests, so one could be whole every 15 s, and the file has only about ten ranges. But the pull fails with `no reachable holder`.
Cause: a refused request is repeated only if the wait is under 4 s. After a longer one the parts that had arrived are thrown away,
the session is dropped, and the next allowed request is spent on a ping. With --control the server has no limit."""
from lib import *

WAIT_S = 5


def test():
    model, lock, limited, answered = generate("m.gguf", 1, 4, 16, "400kB"), threading.Lock(), [], []

    class Site(Files):
        def do_GET(self):
            with lock:
                busy = answered and not CONTROL and time.time() - answered[-1][0] < WAIT_S
                if limited and not busy:
                    answered.append((time.time(), self.headers["Range"]))
            self.reply(429, Retry_After=WAIT_S) if busy else self.send_file(model)

    user = Node("user", swarm(m=web(Site) + "/m.gguf").invite)
    limited.append(True)
    began = time.time()
    try:
        done = user.do("pull", "--all", "m", check=False, timeout=200)
    except subprocess.TimeoutExpired:
        raise SetUp(f"the pull is still going, with {len(user.slices())} of 65 slices")
    pings = sum(asked == "bytes=0-0" for _, asked in answered)
    return done.returncode, f"in {time.time() - began:.0f} s the server answered {len(answered)} requests, {pings} of them pings, for {len(user.slices())} of 65 slices: {last(done)}"


main(test)
