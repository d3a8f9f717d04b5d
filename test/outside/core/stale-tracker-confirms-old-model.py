#!/usr/bin/env python3
"""While a tracker that has the new catalogue is in reach, one that was cut off must not get a replaced version confirmed. Needs root.

With --stolen the operator also disowns the old version, as he would a thief's."""
import re, shutil, signal, sys, threading, time
import lib


def script(world, control):
    old, new = (lib.synthetic(world, name, f"--layers 2 --experts 8 --seed {seed}") for name, seed in (("old", 1), ("new", 2)))
    host, member = lib.small_swarm(world, m=old)
    second = lib.add_tracker(world, host, "second")
    chatter = member("chatter")
    time.sleep(4)
    chatter.do("pull", "--all", "m", check=True)
    if not control:
        world.filter(add=[(host, second), (second, host)])
    host.do("publish", new, "--name", "m", "--no-profile", check=True)
    if "--stolen" in sys.argv:
        host.do("rotate-key", "--stolen", check=True)
    time.sleep(25)
    ask = ["hello", "--max-tokens", 8]
    replies = {host.do("run", "--file", path, *ask, check=True).stdout: name for name, path in (("old", old), ("new", new))}
    # The first tracker answers 0.3 s later than the second, as one on another continent does.
    host.send(signal.SIGSTOP)
    threading.Timer(0.3, host.send, [signal.SIGCONT]).start()
    done = chatter.do("run", "m", *ask, check=True)
    which, warned = replies.get(done.stdout), re.search("This reply is from.*", done.stderr)
    return which != "new", f"25 s after the change, the {which} version answers, with {'the notice: ' + warned[0] if warned else 'no notice'}"


lib.main(script)
