#!/usr/bin/env python3
"""Another user of the machine may not delete the owner's model, but has it evicted by pulling another through the same API. --control only tries to delete it."""
from chatlib import *


def check():
    def generate(seed):
        Node().do("generate", f"{TMP}/{seed}.gguf", "--layers", "2", "--experts", "8", "--slice", "200kB", "--dense", "40kB", "--seed", str(seed))
        return f"{TMP}/{seed}.gguf"

    def as_nobody(method, path, body):
        return subprocess.run(["curl", "-s", "-X", method, node.url + path, "-d", json.dumps(body), "-w", " %{http_code}"], user=65534, capture_output=True, text=True).stdout[-100:]

    operator, member = swarm(m=generate(1), n=generate(2))
    node = member().serve("--cache", "4MB")
    node.do("pull", "--all", "m")
    said = [as_nobody("DELETE", "/api/delete", dict(model="m"))[-3:]]
    if not CONTROL:
        said.append(as_nobody("POST", "/api/pull", dict(model="n", stream=False)))
        said.append(as_nobody("POST", "/v1/chat/completions", dict(model="n", max_tokens=100, messages=[dict(role="user", content="hi")]))[-3:])
    operator.stop()
    node.stop()
    done = node.do("run", "m", "hello", "--offline", "--max-tokens", "40", check=False)
    return done.returncode != 0, f"the other user was told {said}; the owner's offline chat then exited {done.returncode}"


main(check)
