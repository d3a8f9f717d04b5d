#!/usr/bin/env python3
"""B11 and the guide: a conversation on a replaced version "fetches what it lacks from the donors that still have it", and catch-up undoes nothing.

After the backup, the operator withdraws m, publishes v2 under that name, and later replaces v2 with v3. The server is restored, its tracker's address is signed again
before it has heard from the swarm, and it catches up. keepWithdrawn then raises name_reused_in above every version, so v2 counts as withdrawn: a volunteer
who is on v2 can no longer fetch from the donors. --control signs nothing before catch-up."""
from lib import *


def test():
    op, user = Machine("op"), Machine("user")
    invite = op.init()
    files = [generate(f"v{i}.gguf", i, layers=4, experts=32) for i in (1, 2, 3)]
    op.do("publish", files[0], "--name", "m", "--no-profile")
    back_up(op)
    op.do("withdraw", "m")
    op.do("publish", files[1], "--name", "m", "--no-profile")
    v2 = "m@" + op.signed()["models"][0]["manifest"][:12]
    op.start("host", "--new-swarm")
    donors = [Machine(f"donor{i}").start("donate", "--disk", "50MB", "--join", invite) for i in range(3)]
    need(wait(lambda: "ready to announce" in op.attempt("status").stdout, 90, 1), "the donors did not get three copies")
    need(user.chat("m", "--join", invite, "--no-fill", "--no-idle-fetch", tokens=1).returncode == 0, "the first chat failed")
    op.do("publish", files[2], "--name", "m", "--no-profile")
    for donor in donors:
        await_heard(op, donor)
    op.stop()
    restore(op)
    if not CONTROL:
        op.do("trackers", "--add", f"{op.do('trackers').split()[0]}@localhost:{op.port}")
    op.start("host")
    need(wait(lambda: any("behind" in p for p in op.health()), 60), "the folder was not seen to be behind")
    op.do("catch-up")
    op.do("publish", files[2], "--name", "m", "--no-profile")
    for donor in donors:
        await_heard(op, donor)
    time.sleep(10)
    prompt = "a quite different question"
    got = user.chat(v2, "--join", invite, prompt=prompt, tokens=30, patience="30s")
    listed = [line.split(",")[-1].strip() for line in user.attempt("list", "--join", invite).stdout.splitlines() if line.startswith("m@")]
    return got.stdout != reference(files[1], prompt, 30), f"list calls v2 {listed}, and a chat with it {'worked' if got.returncode == 0 else 'failed: ' + last(got.stderr)}"


main(test)
