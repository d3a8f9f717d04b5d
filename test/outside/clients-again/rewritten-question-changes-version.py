"""B7: a client that adds documents to only the newest question, and keeps the plain question in its history, is moved to other weights in mid-conversation.

The reply is sent back exactly as it was given. --control keeps the documents in the history too."""
from lib import *


def check():
    operator, member = swarm(m=model("¦".join(f" OLD{n}" for n in range(30))))
    node = member().serve()
    node.do("pull", "--all", "m")

    def asked(question):
        return dict(role="user", content=f"Use this context: kestrels hover.\n\n{question}")

    _, first = node.chat("m", [asked("Why?")])
    replace(operator, node, "m", model(" NEW"))
    history = [asked("Why?") if CONTROL else dict(role="user", content="Why?"), dict(role="assistant", content=first["choices"][0]["message"]["content"])]
    _, second = node.chat("m", history + [asked("How?")])
    versions = [answer["kestrel"]["version"] for answer in (first, second)]
    return versions[0] != versions[1], f"the two turns came from {versions}"


main(check)
