#!/usr/bin/env python3
"""B11 and the guide: a conversation on a replaced version "fetches what it lacks from the donors that still have it", and catch-up undoes nothing.

After the backup, the operator withdraws m, publishes v2 under that name, and later replaces v2 with v3. The server is restored, its tracker's address is signed again
before it has heard from the swarm, and it catches up. keepWithdrawn then raises name_reused_in above every version, so v2 counts as withdrawn: a volunteer
who is on v2 can no longer fetch from the donors. --control signs nothing before catch-up."""
import os
import shutil
import time
from lib import CONTROL, ROOT, Host, Node, generate, last, main, need


def test():
    files = [generate(f"v{i}", 4, 32, i, "--slice", "20kB", "--dense", "40kB") for i in (1, 2, 3)]
    op, backup = Host(files[0]), f"{ROOT}/backup"
    user = Node("user", op.invite)
    shutil.copytree(f"{op.dir}/operator", f"{backup}/operator")
    for role in ("tracker", "seed"):
        os.mkdir(f"{backup}/{role}")
        shutil.copy(f"{op.dir}/{role}/identity.key", f"{backup}/{role}")
    op.do("withdraw", "m")
    op.publish(files[1])
    v2 = "m@" + op.catalogue("operator")["models"][0]["manifest"][:12]
    op.host("--new-swarm")
    donors = [Node(f"donor{i}", op.invite).donate("50MB") for i in range(3)]
    need(lambda: "copied, but not vouched for" in op.do("status", check=False).stdout, 90, "three copies")
    assert user.chat("m", "--no-fill", "--no-idle-fetch", tokens=1).returncode == 0, "the first chat failed"
    op.publish(files[2])
    op.await_heard(donors)
    op.stop()
    op.restore(backup)
    if not CONTROL:
        op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    op.host()
    need(lambda: any("behind" in p for p in op.problems()), 60, "the folder to be seen to be behind")
    op.do("catch-up")
    op.publish(files[2])
    op.await_heard(donors)
    time.sleep(10)
    prompt = "a quite different question"
    want = Node("reference").do("run", "--file", files[1], prompt, "--max-tokens", "30").stdout
    got = user.chat(v2, "--patience", "30s", prompt=prompt, tokens=30)
    listed = [line.split(",")[-1].strip() for line in user.do("list", check=False).stdout.splitlines() if line.startswith("m@")]
    return got.stdout != want, f"list calls v2 {listed}, and a chat with it {'worked' if got.returncode == 0 else 'failed: ' + last(got.stderr)}"


main(test)
