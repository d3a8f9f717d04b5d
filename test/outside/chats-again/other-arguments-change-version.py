"""B7: an agent's conversation moves to the new version, with no error, once that version has called the same tool with other arguments.

The fingerprint of a call with any arguments counts as a strong clue, although it covers only the question and the tool's name.
1. It outranks the clue of the very reply in a trimmed history, if the client sends no ids of Kestrel's.
2. On a private machine that has restarted, it passes for knowledge of the latest reply, so the turn is not refused.
--control has the other conversation ask another question."""
from lib import *

TOOLS = [tool("weather", fields(city=STRING))]
QUESTION = dict(role="user", content="What is the weather where I live?")


def check():
    def version(city):
        return model(hermes_call("weather", city=city), template(QWEN3))

    operator, member = swarm(m=version("Paris"))
    plain, private = member().serve(), member().serve("--private")

    def ask(node, path, messages):
        status, a = node.post(path, dict(model="m", messages=messages, tools=TOOLS, stream=False))
        return (a.get("message") or a["choices"][0]["message"], a["kestrel"]["version"]) if status == 200 else (a, "a refusal")

    call, old = ask(plain, "/api/chat", [dict(role="user", content="Hello"), dict(role="assistant", content="Hi"), QUESTION])
    call = dict(role="assistant", content="", tool_calls=[dict(function=call["tool_calls"][0]["function"])])
    secret, _ = ask(private, "/v1/chat/completions", [QUESTION])
    private.stop()
    replace(operator, plain, "m", version("Lyon"))
    private.serve("--private")
    for node in plain, private:
        _, new = ask(node, "/api/chat", [dict(role="user", content="Something else") if CONTROL else QUESTION])
        assert new not in (old, "a refusal")
    _, trimmed = ask(plain, "/api/chat", [QUESTION, call, dict(role="tool", content="Sunny")])
    _, restarted = ask(private, "/v1/chat/completions", [QUESTION, secret, dict(role="tool", tool_call_id=secret["tool_calls"][0]["id"], content="Sunny")])
    return new in (trimmed, restarted), f"conversations of {old} got {trimmed} after trimming, and {restarted} after a private restart"


main(check)
