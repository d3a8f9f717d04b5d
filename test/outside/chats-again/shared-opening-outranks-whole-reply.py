"""B7: a trimmed conversation changes version, with no error, if the other version has begun a reply to its question in the same words.

api.md promises that a trimmed history is recognised as long as one reply is as the model gave it. But the opening of a reply (here
16 bytes) is a strong clue, and the whole reply in a trimmed history only a weak one, so the opening wins.
--control has the other conversation ask another question."""
from lib import *


def check():
    def said(role, content):
        return dict(role=role, content=content)

    def ask(*messages):
        status, a = node.chat("m", list(messages))
        assert status in (200, 400), a
        return (a["choices"][0]["message"], a["kestrel"]["version"]) if status == 200 else (a, "a refusal")

    operator, member = swarm(m=model("The capital city is ¦Paris."))
    node, hello, question = member().serve(), said("user", "Hello"), said("user", "What is the capital?")
    reply, old = ask(hello, ask(hello)[0], question)
    replace(operator, node, "m", model("The capital city is ¦Lyon."))
    _, new = ask(said("user", "Something else") if CONTROL else question)
    assert new not in (old, "a refusal")
    _, got = ask(question, reply, said("user", "Are you sure?"))
    return got == new, f"a conversation of {old} got {got}"


main(check)
