#!/usr/bin/env python3
"""A volunteer has chatted with a model on 10a2536, and upgrades. The model is replaced, and another user chats with the new version through `serve`.
Can the owner's turn still be repeated offline (I1, C3)?

Control: the owner's chat is made with the new program. Needs root, curl and KESTREL_10A2536."""
from lib import *


def test():
    mine, theirs = generate("mine.gguf", 1), generate("theirs.gguf", 2)
    node = Node("node")
    earlier = Node("node")
    earlier.command[0] = os.environ["KESTREL_10A2536"]
    operator = swarm(mine=mine)
    invite = operator.invite
    earlier.do("join", invite)
    earlier.do("config", "no-fill", "true")
    need((node if CONTROL else earlier).chat(mine, model="mine") == "right", "the owner's chat failed")
    node.do("config", "cache", f"{sum(map(os.path.getsize, node.slices())) + 400_000}B")
    old = "mine@" + node.models()[0]["version"]
    operator.do("publish", theirs, "--name", "mine")
    time.sleep(2)
    node.start("serve")
    here = lambda: next(m["local_bytes"] for m in node.models() if m["version"] == old[5:])
    before = here()
    body = json.dumps(dict(model="mine", messages=[dict(role="user", content="Hello")], max_tokens=20))
    got = subprocess.run(["curl", "-qsS", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "--json", body, f"http://127.0.0.1:{node.http}/v1/chat/completions"],
                         capture_output=True, text=True, user=65534, cwd="/", timeout=120, check=True).stdout
    after = here()
    node.stop()
    return after < before, f"the other user got {got}; the owner's model had {before} bytes here, and has {after}; the owner's turn offline: {node.chat(mine, '--offline', model=old)}"


main(test)
