#!/usr/bin/env python3
"""G1: `publish` adds or replaces a model in a running swarm at once.

The operator moves the server as the guide says: starts a tracker on the new machine and adds it, restores `operator/` and the seed's key there, and leaves the old server
up to "give volunteers time to come online". Both seeds now have one id, and only the new one has a model that is published from then on. Trackers and donors take one for
the other, so the model gets no copies. --control stops the old server before the publish. --new-seed-key leaves the seed's key behind."""
from lib import *


def test():
    old, new = Machine("old"), Machine("new")
    invite = old.init()
    old.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    old.start("host", "--new-swarm")
    fill(old, invite)
    new.start("tracker", "--join", invite)
    old.do("trackers", "--add", f"{new.started['id']}@127.0.0.1:{new.port}")
    time.sleep(3)
    new.stop()
    back_up(old)
    for folder in ("operator",) if "--new-seed-key" in sys.argv else ("operator", "seed"):
        shutil.copytree(path("backup", folder), new.file(folder))
    new.start("host")
    time.sleep(10)
    if CONTROL:
        old.stop()
    second = generate("v2.gguf", 2)
    new.do("publish", second, "--name", "m", "--no-profile")
    time.sleep(5)
    copied = wait(lambda: "ready to announce" in new.attempt("status").stdout, int(os.environ.get("WAIT", 120)), 2)
    row = " ".join(new.do("status").splitlines()[1].split())
    invite = new.do("invite")
    failed = [last(got.stderr) for i in range(3) if (got := Machine(f"user{i}").chat("m", "--join", invite, patience="30s")).stdout != reference(second)]
    return not copied or failed, f"status said '{row}'; {len(failed)} of 3 newcomers' chats failed {failed[:1]}"


main(test)
