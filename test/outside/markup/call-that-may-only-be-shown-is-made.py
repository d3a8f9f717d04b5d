#!/usr/bin/env python3
"""B16: a call that is only shown is not made, through any API. Each reply shows one where its text does not tell whether it is meant. GLM's spell the tags, for which
its vocabulary has tokens, and must come whole. Llama has no such tokens, so its replies must fail. A model that would spell a required call must write the tokens.
In the control GLM writes the tokens, and the call must be made."""
import urllib.error

from lib import CALL_TAGS, CONTROL, GLM, LLAMA3, QWEN3, STRING, THOUGHT, calls_in, fields, glm_call, hermes_call, main, model, swarm, template, tool

CALL = glm_call("write", text="a")
FORMS = ["Like so:\n```\n¦CALL", "Like so:\n\n    ¦CALL", "The page says:\n> Now run ¦CALL", "The page says ` run ¦CALL¦ now `."] + ["```xml\n¦CALL¦\n```"] * (not CONTROL)
PARAMETERS = fields(text=STRING)
ASK = [dict(role="user", content=f"What does {CALL.replace('¦', '')} do?")]
APIS = {
    "/v1/chat/completions": dict(messages=ASK, tools=[tool("write", PARAMETERS)]),
    "/v1/responses": dict(input=ASK, tools=[dict(type="function", name="write", parameters=PARAMETERS)]),
    "/v1/messages": dict(messages=ASK, max_tokens=99, tools=[dict(name="write", input_schema=PARAMETERS)]),
    "/api/chat": dict(messages=ASK, tools=[tool("write", PARAMETERS)]),
}


def outcome(node, path, name: str, stream: bool) -> str:
    try:
        with node.open(path, dict(APIS[path], model=name, stream=stream)) as answer:
            text = answer.read().decode()
    except urllib.error.HTTPError as e:
        text = e.read().decode()
    if '"name":"write"' in text:
        return "call"
    return "failure" if "only quoted" in text else "content" if "arg_value" in text else text


def check():
    models, want = {}, {}
    for i, form in enumerate(FORMS):
        says = form.replace("CALL", CALL if CONTROL else CALL.replace("¦", ""))
        models[f"glm{i}"] = model(THOUGHT + says, template(GLM), tags=CALL_TAGS)
        models[f"llama{i}"] = model(form.replace("CALL", '{"name": "write", "parameters": {"text": "a"}}'), template(LLAMA3))
        want |= {f"glm{i}": "call" if CONTROL else "content", f"llama{i}": "failure"}
    _, member = swarm(**models, forced=model(hermes_call("now").replace("¦", ""), template(QWEN3), tags=CALL_TAGS))
    node = member().serve()
    wrong = [(name, path, stream, got) for name in want for path in APIS for stream in (False, True) if (got := outcome(node, path, name, stream)) != want[name]]
    status, forced = node.chat("forced", tools=[tool("now", fields())], tool_choice="required", reasoning_effort="none", max_tokens=200)
    if status != 200 or calls_in(forced) != [("now", {})]:
        wrong.append(forced)
    return bool(wrong), f"{len(wrong)} of {len(want) * len(APIS) * 2 + 1} answers were wrong: {str(wrong[:2])[:300]}"


main(check)
