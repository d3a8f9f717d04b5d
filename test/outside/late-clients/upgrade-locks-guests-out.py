#!/usr/bin/env python3
"""Only another user has ever chatted on this machine, whose cache holds one model, and those chats have fetched all of it.
After an upgrade from KESTREL_CB4B95A, that user's chats with any other model are refused, for weights that the owner never asked for (I1, C10).

With --control the earlier version is only restarted. Needs root and curl."""
from guestlib import *


def test():
    first, second = generate("first.gguf", 1, 4, 16, "100kB", "--hot-share", "0"), generate("second.gguf", 2)
    operator = swarm(first=first, second=second)
    node = Node("node")
    node.command[0] = os.environ["KESTREL_CB4B95A"]
    node.do("join", operator.invite)
    node.do("config", "cache", f"{os.path.getsize(first) + 200_000}B")

    def guest(model, text="Hello"):
        body = json.dumps(dict(model=model, messages=[dict(role="user", content=text)], max_tokens=200))
        return subprocess.run(["curl", "-qsS", "--noproxy", "*", "-w", "%{http_code}", "--json", body, f"http://127.0.0.1:{node.http}/v1/chat/completions"],
                              capture_output=True, text=True, user=65534, cwd="/", timeout=120, check=True).stdout

    node.start("serve")
    whole = lambda: guest("first", str(time.time())) and any(m["local_bytes"] == m["bytes"] for m in node.models())
    need(until(whole, 30, 0.2), f"the chats did not fetch the whole model: {node.models()}")
    node.stop()
    if not CONTROL:
        node.command[0] = KESTREL
    node.start("serve")
    got = guest("second")
    return not got.endswith("200"), f"the other user got {got[-350:]}"


main(test)
