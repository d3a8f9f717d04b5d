#!/usr/bin/env python3
"""B15: patterns are JavaScript's, and a reply that does not match fails. In [a-zA-Z'-\\s] the hyphen is a plain one, since a class cannot end a range.
Kestrel spells \\s out with U+FEFF first, and so reads a range from the apostrophe to U+FEFF. Nearly anything then passes, and a negated class cuts
a valid value. To refuse such a pattern keeps the promise. The control has the hyphen last, which means the same."""
from lib import *

NAME, WORD = (r"^[a-zA-Z'\s-]+$", r"^[^,\s-]+$") if CONTROL else (r"^[a-zA-Z'-\s]+$", r"^[^,-\s]+$")


def check():
    _, member = swarm(name=model('{"v": "Ann¦ <42>¦"}'), word=model('{"v": "#¦abc¦"}'), call=model(hermes_call("greet", v="Ann <42>"), template(QWEN3)))
    node, wrong = member().serve(), []

    def value(name, pattern):
        schema = fields(v={"type": "string", "pattern": pattern})
        # If the grammar refuses the model's first choice, its second is to end the value.
        status, a = node.chat(name, response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)), logit_bias={"264": 1}, max_tokens=20)
        return json.loads(a["choices"][0]["message"]["content"])["v"] if status == 200 else None

    if "<" in (value("name", NAME) or ""):
        wrong.append(f"'Ann <42>' passed for {NAME}")
    if (got := value("word", WORD)) not in ("#abc", None):
        wrong.append(f"the valid '#abc' came as {got!r} under {WORD}")
    status, a = node.chat("call", tools=[tool("greet", fields(v={"type": "string", "pattern": NAME}), strict=True)], max_tokens=20)
    if status == 200 and calls_in(a):
        wrong.append(f"a strict tool got {calls_in(a)}")
    return wrong, "; ".join(wrong) or "the hyphen was a plain one, or the pattern was refused"


main(check)
