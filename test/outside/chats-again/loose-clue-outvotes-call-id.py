"""B7: a call with other arguments still takes an agent's conversation to the new version, if the conversation opens with a greeting.

The client keeps its made-up greeting and drops the turns in the middle. Its last reply is exactly as the old version gave it, with
Kestrel's id. The new version has called the same tool after the same greeting and question. That loose clue covers the history, so
bestExplaining credits the new version with the greeting too, and two replies beat one before any clue's rank is looked at.
--control has the other conversation ask another question."""
from lib import *

GREETING = dict(role="assistant", content="How can I help?")
QUESTION = dict(role="user", content="What is the weather where I live?")


def check():
    def version(city):
        return model(hermes_call("weather", city=city), template(QWEN3))

    def ask(*messages):
        status, a = node.chat("m", list(messages), tools=[tool("weather", fields(city=STRING))])
        assert status in (200, 400), a
        return (a["choices"][0]["message"], a["kestrel"]["version"]) if status == 200 else (a, "a refusal")

    def result(call):
        return dict(role="tool", tool_call_id=call["tool_calls"][0]["id"], content="Sunny")

    operator, member = swarm(m=version("Paris"))
    node, hello = member().serve(), dict(role="user", content="Hello")
    first, _ = ask(GREETING, hello)
    call, old = ask(GREETING, hello, first, result(first), QUESTION)
    replace(operator, node, "m", version("Lyon"))
    _, new = ask(GREETING, dict(role="user", content="Something else") if CONTROL else QUESTION)
    assert new not in (old, "a refusal")
    _, got = ask(GREETING, QUESTION, call, result(call))
    return got == new, f"a conversation of {old} got {got}"


main(check)
