#!/usr/bin/env python3
"""`pause` is run while `share` is still asking the router. It succeeds, and `share` then serves as if it had not been run. --control pauses once `share` is up."""
from upnp import *


def scenario():
    router, op, friend = Router(), Node("operator"), Node("friend")
    router.public = LAN
    file = generate("m", 2, 8)
    began = time.time()
    process = op.spawn("share", file, "--no-profile", "--listen", f":{op.port}", "--json")
    if not CONTROL:
        time.sleep(1)
        op.do("pause")
    link = json.loads(process.stdout.readline())["link"]
    took = time.time() - began
    if CONTROL:
        op.do("pause")
    done = friend.do("run", link, "hello", "--max-tokens", "4", "--patience", "5s", check=False)
    return done.returncode == 0, f"share took {took:.0f} s to start; `config` says {json.loads(op.do('config', '--json').stdout)['traffic']['paused']!r}; a friend's first chat exited {done.returncode}"


main(scenario)
