#!/usr/bin/env python3
"""Kills `catch-up`, or fails its disk, at each of its writes (with strace), runs the guide's steps again, and checks that both sides' changes survive.
usage: fault-matrix.py join|adopt signal=KILL|error=ENOSPC|error=EIO"""
from lib import *


def gist(c):
    a = c.get("access", {})
    return sorted(m["manifest"] for m in c["models"]), sorted(a.get("banned_networks", [])), a.get("closed"), len(a.get("revoked", []))


def test():
    op = Machine("op")
    invite = op.init()
    op.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    op.do("invite", "alice")
    op.start("host", "--new-swarm")
    back_up(op)
    op.do("publish", generate("v2.gguf", 2), "--name", "m", "--no-profile")
    for args in (["ban", "198.51.100.0/24"], ["invite", "--revoke", "alice"], ["invite", "--revoke", "public"], ["rotate-key"]):
        op.do(*args)
    swarm = op.signed()
    time.sleep(1)
    op.stop()
    shutil.copytree(op.file("tracker", "library"), path("library"))
    restore(op)
    if sys.argv[1] == "join":
        op.do("ban", "203.0.113.0/24")
        op.do("publish", generate("v3.gguf", 3), "--name", "n", "--no-profile")
    shutil.copytree(path("library"), op.file("tracker", "library"))  # As if the tracker had heard from a volunteer.
    shutil.copytree(op.dir, path("start"))
    want, bad, runs = None, [], 0
    for call in ("none", "renameat", "fsync", "unlinkat", "mkdirat", "write"):
        for n in range(1, 14):
            shutil.rmtree(op.dir)
            shutil.copytree(path("start"), op.dir)
            if call != "none":
                op.prefix = ["strace", "-f", "-o", path("trace"), "-e", f"trace={call}", "-e", f"inject={call}:{sys.argv[2]}:when={n}"]
            op.attempt("catch-up")
            op.prefix = []
            hit = call != "none" and any(w in open(path("trace")).read() for w in ("INJECTED", "killed by"))
            again = op.attempt("catch-up")
            if op.attempt("ban", "192.0.2.0/24").returncode:
                op.attempt("rotate-key")
                op.attempt("ban", "192.0.2.0/24")
            c = op.signed()
            want = want or gist(c)
            runs += 1
            if gist(c) != want or not any(a.startswith(f"{swarm['version']}-") for a in c["ancestors"]):
                bad.append((call, n, last(again.stderr)))
            if not hit:
                break
    return bad, f"{runs} runs, {len(want[1])} bans kept, faults that lost something: {bad}"


main(test)
