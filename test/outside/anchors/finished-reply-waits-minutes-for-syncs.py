#!/usr/bin/env python3
"""Each sync of the cache's folder takes 20 s, as on a slow drive to which something else is being copied. A client asks for a whole reply,
which takes a few seconds to compute. It must have that within a minute. Needs strace.

Control: syncs take no longer than usual."""
import contextlib
import json
import os
import time
import urllib
from lib import CONTROL, Host, Node, generate, main
from kit import cached, syncs


def scenario():
    host = Host(generate("m", 12, 100, 1, "--hot-share", "0.9")).host()
    user = Node("user", host.invite)
    user.start("serve", *user.listen)
    user.do("show", "m")
    body = json.dumps(dict(model="m", messages=[dict(role="user", content="hi")], max_tokens=80)).encode()
    request = urllib.request.Request(f"http://{user.ip}:{user.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"})
    limit = int(os.environ.get("LIMIT", 60))
    with contextlib.nullcontext() if CONTROL else syncs(user, "delay_enter=20000000", f"{user.dir}/chatter/slices"):
        began = time.time()
        try:
            urllib.request.urlopen(request, timeout=limit).read()
        except TimeoutError:
            files = len(os.listdir(f"{user.dir}/chatter/slices"))
            return True, f"no byte of the answer after {limit} s; {len(cached(user))} of {files} files are synced; /healthz says {user.problems()}"
        return False, f"the answer took {time.time() - began:.1f} s"


main(scenario)
