#!/usr/bin/env python3
"""`rotate-key --stolen-folder` says "Now restart" as soon as the tracker has the catalogue. The operator does so, and volunteers that were online have not got it yet.
They know only the old tracker's id, so they are cut off for good. The catalogue has 600 bans (--bans=N). With --host-down the host is stopped
before the command, which gives no warning. --control waits before the restart until all have heard."""
from lib import *


def option(name, default):
    return next((a.split("=")[1] for a in sys.argv if a.startswith(f"--{name}=")), default)


def test():
    op, donors = Machine("op"), [Machine(f"donor{i}") for i in range(12)]
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    if bans := int(option("bans", 600)):
        op.do("ban", *[f"{i + 1:064x}" for i in range(bans)])
    op.start("host", "--new-swarm")
    for donor in donors:
        donor.start("donate", "--disk", "100MB", "--join", invite)
    for donor in donors:
        await_heard(op, donor)
    if "--host-down" in sys.argv and not CONTROL:
        op.stop()
    done = op.attempt("rotate-key", "--stolen-folder")
    if done.returncode != 0 or "has not reached" in done.stderr:
        return False, "the command refused or warned: " + last(done.stderr)
    began = time.time()
    behind = lambda: sum(donor.version("donor") != op.signed()["version"] for donor in donors)
    if CONTROL:
        wait(lambda: not behind(), 30)
    waited = time.time() - began
    op.stop()
    op.start("host")
    wait(lambda: not behind(), 40, 1)
    size = os.path.getsize(op.file("operator", "catalog.json"))
    return behind(), f"with a catalogue of {size} bytes and a restart after {waited:.1f} s, {behind()} of {len(donors)} donors that were online never heard of the new keys"


main(test)
