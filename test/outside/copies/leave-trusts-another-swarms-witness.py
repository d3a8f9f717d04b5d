#!/usr/bin/env python3
"""A donor has the last copies of a model in one swarm. It moves to a second swarm that lists the same file, and later runs `kestrel leave`.

--shrink: it lowers `disk` instead. Control: the second swarm lists another file."""
from lib import *


def scenario():
    path = generate("m", 4, 25)
    swarm = Swarm(m=path).start()
    a = Node("a")
    a.do("join", swarm.invite, *a.listen)
    a.donate("50MB")
    need(lambda: swarm.least("m") == 1, 60, "one copy")
    names = a.slices()
    swarm.seed.stop()
    a.stop()

    friend = Node("friend")
    friend.do("init", f"127.0.0.1:{friend.port}")
    friend.do("publish", generate("f", 2, 10, 2) if CONTROL else path, "--name", "m", "--no-profile")
    friend.start("host", "--new-swarm")
    a.do("join", friend.do("invite").stdout.strip(), *a.listen)
    a.donate("50MB")
    time.sleep(10)
    if "--shrink" in sys.argv:
        done = a.do("config", "disk", "100kB")
        time.sleep(20)
    else:
        done = a.do("leave", *a.listen, "--patience", "15s", check=False)
    say("exit", done.returncode, done.stderr.strip()[-200:])
    lost = names - a.slices()
    chat = swarm.member("chatter").do("run", "m", "hello", "--max-tokens", "2", "--patience", "5s", check=False) if lost else None
    return lost, f"{len(lost)} of the first swarm's {len(names)} last copies were deleted without --force" + (f"; a chat there says: {chat.stderr.strip().splitlines()[-1]}" if chat else "")


main(scenario)
