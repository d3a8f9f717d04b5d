#!/usr/bin/env python3
"""The guide says: "If your seed is elsewhere, start it once with --advertise HOST:PORT".

The advertised address is beside the second tracker's, as when that machine forwards a port to the seed. The next plain `host` signs the address beside its own tracker
in its place, without a word. --control advertises an address that is beside no tracker."""
from lib import *


def test():
    op = Machine("op")
    invite = op.init()
    second = second_tracker(op, invite)
    address = f"127.0.0.1:{port() if CONTROL else second.port + 1}"
    op.start("host", "--advertise", address).stop()
    need(address in op.do("seeds"), "the address was not signed")
    op.start("host")
    kept = address in op.do("seeds")
    return not kept, "after a restart the advertised address is " + ("kept" if kept else "replaced")


main(test)
