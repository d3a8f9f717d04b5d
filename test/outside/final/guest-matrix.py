#!/usr/bin/env python3
"""I1 after going back to each earlier program: a guest and then the owner chat with one model, and after the next upgrade a guest chats with another."""
from lib import *


def guest(node, model):
    body = json.dumps(dict(model=model, messages=[dict(role="user", content="Hello")], max_tokens=30))
    return subprocess.run(["curl", "-qsS", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "--json", body, f"http://127.0.0.1:{node.http}/v1/chat/completions"],
                          capture_output=True, text=True, user=65534, cwd="/", timeout=120).stdout


def test():
    mine, theirs = generate("mine.gguf", 1, 4, 16, "100kB"), generate("theirs.gguf", 2, 4, 16, "100kB")
    op = Machine("op", os.environ["KESTREL_0C4D4D6"])
    invite = op.init()
    op.do("publish", mine, "--name", "mine"), op.do("publish", theirs, "--name", "theirs")
    op.start("host", "--new-swarm")
    bad = []
    for old in ("0C4D4D6", "10A2536", "CB4B95A"):
        for between in ([], ["list"], ["config", "no-fill", "true"], ["doctor", "--offline"], ["rm", "--withdrawn"]):
            name = f"{old}-{between[:1] and between[0]}"
            u = Machine(name)
            u.do("join", invite), u.do("config", "cache", "7MB"), u.do("config", "no-fill", "true"), u.do("config", "no-idle-fetch", "true")
            u.start("serve"); first = guest(u, "mine"); u.stop()
            u.program = os.environ["KESTREL_" + old]
            turn = u.chat("mine", tokens=30)
            held = sum(e.stat().st_size for e in os.scandir(u.file("chatter", "slices")))
            u.do("config", "cache", f"{held + 200000}B")
            u.program = KESTREL
            if between:
                u.attempt(*between)
            u.start("serve"); second = guest(u, "theirs"); u.stop()
            again = u.chat("mine", "--offline", tokens=30, patience="1s")
            print(name, first, turn.returncode, last(turn.stderr)[:80], held, second, again.returncode, flush=True)
            if turn.returncode == 0 and again.stdout != turn.stdout:
                bad.append(name)
    return bad, f"the owner's turn was lost in {bad}"


main(test)
