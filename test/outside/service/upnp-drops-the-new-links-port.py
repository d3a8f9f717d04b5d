#!/usr/bin/env python3
"""At a restart, another machine has the link's port, so `share` takes another and prints a new link. When the other machine lets go, `share` gives up the new
link's port. --control leaves the old port taken. With --code, the router refuses the taken port with 729 instead of 718, and the script looks at the restart."""
from upnp import *


def scenario():
    router, op = Router(), Node("operator")
    first = share(op, generate("m", 2, 8), "--no-profile")
    op.stop()
    router.table["TCP", op.port] = ("192.168.77.9", float("inf"))
    if "--code" in sys.argv:
        act = router.act
        router.act = lambda *request: 729 if (answer := act(*request)) == 718 else answer
    second = share(op)
    port = int(second.split(":")[1])
    lost = lambda: router.forwards("TCP", port) != LAN
    if "--code" not in sys.argv:
        if lost():
            raise SetUp(f"the second link, {second}, never worked")
        if not CONTROL:
            del router.table["TCP", op.port]
        wait(lost, 45)
        time.sleep(1)
    return lost(), f"the link went from {first} to {second}; its port now leads to {router.forwards('TCP', port)}; share last said {last(op.log())[:130]!r}"


main(scenario)
