"""Promise 3, A4, F1: the APIs list a pulled model under a name with which every chat fails, even after the newer version is removed.

A machine has pulled a model, and has seen the manifest of its replacement. The operator then withdraws the name. The bare name now
means the newer version, of which no weights are here and none can be had, also after `rm` of it. /v1/models and /api/tags still
offer only that bare name, so a chat program has no name that works, and `export` fails too.
--control leaves out the replacement."""
from guestlib import *


def check():
    operator, member = swarm(m=generate(1))
    node = member().serve("--patience", "5s")
    node.do("pull", "m")
    if not CONTROL:
        replace(operator, node, "m", generate(2))
        node.do("rm", node.chat("m", max_tokens=1)[1]["kestrel"]["version"])
    operator.do("withdraw", "m")
    until(lambda: "withdrawn" in node.do("list").stdout, 30, "the withdrawal")
    names = [m["id"] for m in node.post("/v1/models")[1]["data"]] + [m["name"] for m in node.post("/api/tags")[1]["models"]]
    got = {name: node.chat(name, max_tokens=2)[0] for name in names}
    return set(got.values()) != {200}, f"chats with the models that the APIs list gave {got}"


main(check)
