#!/usr/bin/env python3
"""The tracker alone moves to another machine, with its key, and the seed stays. `trackers --add` signs in a new address for the seed too, where nothing listens.
--control moves nothing."""
from lib import *


def test():
    op, other, seed = Machine("op"), Machine("other"), Machine("op")
    seed.port = op.port
    op.init()
    file = generate("m.gguf")
    op.do("publish", file, "--name", "m", "--no-profile")
    tracker_id = op.start("tracker", "--new-swarm").started["id"]
    seed.start("seed")
    if not CONTROL:
        op.do("trackers", "--add", f"{tracker_id}@127.0.0.1:{other.port}")
        op.stop()
        os.makedirs(other.file("tracker"))
        shutil.copy(op.file("tracker", "identity.key"), other.file("tracker"))
        other.start("tracker", "--join", op.do("invite"))
    seed.stop()
    seed.start("seed")
    invite = op.do("invite")
    time.sleep(3)
    with_tracker = Machine("first").chat("m", "--join", invite, patience="20s")
    (op if CONTROL else other).stop()
    without = Machine("second").chat("m", "--join", invite)
    listed = list(op.signed()["seed_addrs"].values())
    return {with_tracker.stdout, without.stdout} != {reference(file)}, (f"the seed listens on port {seed.port + 1}, and is listed at {listed}; a newcomer's chat exited "
                                                                        f"{with_tracker.returncode} with the tracker up, and {without.returncode} with it down: {last(without.stderr)[:90]}")


main(test)
