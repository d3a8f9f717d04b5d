#!/usr/bin/env python3
"""E13: a web server alone can feed a swarm. This one allows five requests a second with no burst, and redirects the model's address to another of its own.

No byte ever arrives. Cause: the redirect uses the allowed request, and the request that follows it at once is refused.
The next try begins at the first address again. With --control there is the same limit, but no redirect."""
from lib import *


def test():
    model, lock, limited, answered = generate("m.gguf", 1, 4, 16, "400kB"), threading.Lock(), [], []

    class Site(Files):
        def do_GET(self):
            with lock:
                busy = answered and time.time() - answered[-1] < 0.2
                if limited and not busy:
                    answered.append(time.time())
            if busy:
                self.reply(429)
            elif self.path == "/m.gguf" and not CONTROL:
                self.reply(302, Location="/files/m.gguf")
            else:
                self.send_file(model)

    user = Node("user", swarm(m=web(Site) + "/m.gguf").invite)
    limited.append(True)
    done = user.do("pull", "--all", "m", check=False, timeout=200)
    return done.returncode, f"the server answered {len(answered)} requests, for {len(user.slices())} of 65 slices: {last(done)}"


main(test)
