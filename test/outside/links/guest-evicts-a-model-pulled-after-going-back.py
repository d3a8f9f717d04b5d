#!/usr/bin/env python3
"""A volunteer goes back to 10a2536, pulls all of a model there, and upgrades again. Another user then chats with a second model through `serve`.
Does the owner's model stay whole (I1, C2)?

Control: the folder had never been used by the new program before that pull. Needs root, curl and KESTREL_10A2536."""
from lib import *


def test():
    mine, theirs = generate("mine.gguf", 1), generate("theirs.gguf", 2)
    node = Node("node")
    earlier = Node("node")
    earlier.command[0] = os.environ["KESTREL_10A2536"]
    invite = swarm(mine=mine, theirs=theirs).invite
    earlier.do("join", invite)
    earlier.do("config", "cache", f"{os.path.getsize(mine) + 400_000}B")
    if not CONTROL:
        node.do("list")
    earlier.do("pull", "--all", "mine")
    node.start("serve")
    here = lambda: next(m["local_bytes"] for m in node.models() if m["name"] == "mine")
    before = here()
    body = json.dumps(dict(model="theirs", messages=[dict(role="user", content="Hello")], max_tokens=20))
    got = subprocess.run(["curl", "-qsS", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "--json", body, f"http://127.0.0.1:{node.http}/v1/chat/completions"],
                         capture_output=True, text=True, user=65534, cwd="/", timeout=120, check=True).stdout
    after = here()
    node.stop()
    return after < before, f"the other user got {got}; the owner's model had {before} bytes here, and has {after}; an offline chat with it: {node.chat(mine, '--offline', model='mine')}"


main(test)
