#!/usr/bin/env python3
"""A conversation begins while the disk is full. Room is made, the operator replaces the model, and `serve` is stopped cleanly and started again.
The conversation's next turn must get the version that it began with. Needs root, for a tmpfs.

Control: the disk is never full. --unreadable: instead, the record of replies cannot be read for one other request after the restart."""
from lib import *

UNREADABLE = "--unreadable" in sys.argv


def chat(node, messages):
    body = json.dumps(dict(model="m", messages=messages, max_tokens=24, temperature=0)).encode()
    answer = json.load(urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{node.port + 2}/v1/chat/completions", body, {"Content-Type": "application/json"}), timeout=90))
    return answer["kestrel"]["version"], messages + [dict(role="assistant", content=answer["choices"][0]["message"]["content"])]


def scenario():
    swarm, user = Swarm(m=generate("m", 2, 5)).start(), lambda text: [dict(role="user", content=text)]
    tmpfs(f"{ROOT}/c", "20m")
    c = swarm.member("c", user=65534)
    c.do("config", "headroom", "1MB")
    c.do("pull", "m", "--all")
    c.start("serve", *c.listen)
    if not CONTROL and not UNREADABLE:
        subprocess.run(["dd", "if=/dev/zero", f"of={c.dir}/filler", "bs=4096"], capture_output=True)
    first, talk = chat(c, user("hello there"))
    subprocess.run(["rm", "-f", f"{c.dir}/filler"])
    swarm.publish("m", generate("m2", 2, 5, 2))
    time.sleep(35)
    chat(c, user("something else"))
    c.stop()
    records = [f"{folder}/{name}" for folder, _, names in os.walk(c.dir) for name in names if folder.endswith("/replies") and UNREADABLE and not CONTROL]
    for path in records:
        os.chmod(path, 0)
    c.start("serve", *c.listen)
    chat(c, user("another"))
    for path in records:
        os.chmod(path, 0o600)
    second, _ = chat(c, talk + user("go on"))
    return first != second, f"the first turn came from {first}, and the second from {second}"


main(scenario)
