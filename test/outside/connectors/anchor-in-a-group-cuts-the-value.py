#!/usr/bin/env python3
"""B15 and B1: a schema is enforced, and changes no reply that matches it. A pattern with an anchor in only one alternative of a group, such as
^https://example\\.com(/|$), is read as if the whole pattern had that anchor. The value is silently cut, and the reply or call succeeds.
The control spells the same patterns with the anchor outside the group."""
from lib import *

CASES = {  # The pattern, its control, and the parts of the value.
    "url": (r"^https://example\.com(/|$)", r"^https://example\.com(/.*)?$", "https://example.com/", "orders/17"),
    "title": (r"^(feat|fix)(:|$)", r"^(feat|fix)(:.*)?$", "fix:", " close the file"),
}


def check():
    models = {}
    for name, (_, _, start, rest) in CASES.items():
        models[name] = model(f'{{"v": "{start}¦{rest}¦"}}')
        models[name + "-call"] = model(f'<tool_call>\n{{"name": "f", "arguments": {{"v": "{start}¦{rest}¦"}}}}\n</tool_call>', template(QWEN3))
    _, member = swarm(**models)
    node, wrong = member().serve(), []
    for name, (pattern, control, start, rest) in CASES.items():
        schema = fields(v={"type": "string", "pattern": control if CONTROL else pattern})
        assert re.search(pattern, start + rest) and re.search(control, start + rest)
        # If the grammar refuses the model's first choice, its second is to end the value.
        second = dict(logit_bias={"264": 1}, max_tokens=20)
        status, a = node.chat(name, response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)), **second)
        got = [json.loads(a["choices"][0]["message"]["content"])["v"]] if status == 200 else []
        status, a = node.chat(name + "-call", tools=[tool("f", schema)], tool_choice="required", **second)
        got += [calls_in(a)[0][1]["v"]] if status == 200 else []
        wrong += [f"{value!r} for {start + rest!r}" for value in got if value != start + rest]
    return wrong, "; ".join(wrong) or "every value came whole, or its request was refused"


main(check)
