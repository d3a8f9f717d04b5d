"""B7: a turn that must be refused goes to the new version, with no error, if that has begun a reply to the question in the same words.

1. A private machine has restarted, and the old conversation comes back unchanged. The new version's opening counts as knowledge
   of its latest reply, although the new version went on otherwise.
2. The old reply was cut, and the history trimmed. Both versions have given that opening after that question, but the old one's
   match is dropped as loose.
--control has the other conversation ask another question."""
from lib import *


def check():
    def said(role, content):
        return dict(role=role, content=content)

    def ask(node, *messages):
        status, a = node.chat("m", list(messages))
        assert status in (200, 400), a
        return (a["choices"][0]["message"], a["kestrel"]["version"]) if status == 200 else (a, "a refusal")

    operator, member = swarm(m=model("The capital city is ¦Paris."))
    plain, private = member().serve(), member().serve("--private")
    hello, question, more = said("user", "Hello"), said("user", "What is the capital?"), said("user", "Are you sure?")
    reply, old = ask(private, question)
    ask(plain, hello, ask(plain, hello)[0], question)
    private.stop()
    replace(operator, plain, "m", model("The capital city is ¦Lyon."))
    private.serve("--private")
    for node in plain, private:
        _, new = ask(node, said("user", "Something else") if CONTROL else question)
        assert new not in (old, "a refusal")
    _, restarted = ask(private, question, reply, more)
    _, trimmed = ask(plain, question, said("assistant", reply["content"][:-3]), more)
    return new in (restarted, trimmed), f"conversations of {old} got {restarted} after a private restart, and {trimmed} when cut and trimmed"


main(check)
