#!/usr/bin/env python3
"""The guide: after a move, "Leave the old server up for a while. Volunteers hear of the move from it and then leave it, and its seed pauses itself."

The old server's log then says "If the changes are yours ... take them with `kestrel catch-up`". The operator does that, and restarts `host`, as the guide's steps for a
catch-up say. The old seed resumes under the same id as the new one, and the two take each other's place at the tracker. --control restarts without catching up."""
from lib import *


def test():
    move = Move()
    move.copy_folder()
    move.readdress()
    move.host(move.new)
    need(wait(lambda: "stopped serving" in move.old.log() and "take them with `kestrel catch-up`" in move.old.log(), 40), "the old seed did not pause and advise a catch-up")
    if not CONTROL:
        move.old.do("catch-up")
    move.old.stop()
    move.host(move.old)
    time.sleep(25)
    for n in range(2, 8):
        began = time.time()
        try:
            done = move.new.attempt("publish", generate(f"v{n}.gguf", n), "--name", "m", "--no-profile", "--json", timeout=45)
        except subprocess.TimeoutExpired:
            return True, f"replacement {n - 1}: publish did not return in 45 s; /healthz: {move.new.health()}"
        need(done.returncode == 0, last(done.stderr))
        version, took = "m@" + json.loads(done.stdout)["manifest"][:12], time.time() - began
        time.sleep(1)
        got = api_chat(move.user, "m")
        if got.get("kestrel", {}).get("version") != version:
            return True, (f"replacement {n - 1}: publish of {version} took {took:.0f} s and said {last(done.stderr)!r}, and a new chat got {got.get('kestrel') or got}; "
                          f"/healthz: {move.new.health()}")
        time.sleep(2)
    return False, "six replacements each reached the next chat"


enter_namespace()
main(test)
