#!/usr/bin/env python3
"""A paused `share` goes on sending requests to the router, and keeps its ports open to the Internet. --control stops it instead."""
from upnp import *


def scenario():
    router, op = Router(), Node("operator")
    share(op, generate("m", 2, 8), "--no-profile")
    op.stop() if CONTROL else op.do("pause")
    time.sleep(3)
    asked, act = [], router.act
    router.act = lambda service, action, args: (asked.append(action), act(service, action, args))[1]
    time.sleep(40)
    return asked, f"in 40 s the router got {dict(collections.Counter(asked))}"


main(scenario)
