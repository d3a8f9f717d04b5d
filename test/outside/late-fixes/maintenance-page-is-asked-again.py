#!/usr/bin/env python3
"""E13, E1: a chat outlasts a web server's short absence. This server is in maintenance for 10 s, and meanwhile redirects to a page
that always answers 503 with `Retry-After: 35`.

The chat fails, although the file is back long before the wait is over. Cause: after the wait the next request goes to the page
that the redirect led to, and not to the model's address, so it is told to wait again. With --control the address itself answers 503."""
from lib import *

WAIT_S = int(os.environ.get("WAIT_S", 35))


def test():
    model, ends, asked = generate("m.gguf"), [0], []

    class Site(Files):
        def do_GET(self):
            asked.append((self.path, round(time.time() - ends[0] + 10)))
            away = time.time() < ends[0]
            if self.path == "/maintenance" or (away and CONTROL):
                self.reply(503, Retry_After=WAIT_S)
            elif away:
                self.reply(302, Location="/maintenance")
            else:
                self.send_file(model)

    user = Node("user", swarm(m=web(Site) + "/m.gguf").invite)
    asked.clear()
    ends[0] = time.time() + 10
    saw = user.chat(model)
    return saw != "right", f"after {time.time() - ends[0] + 10:.0f} s: {saw}; the first requests were {asked[:4]}"


main(test)
