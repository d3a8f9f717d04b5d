#!/usr/bin/env python3
"""B15: patterns are JavaScript's, or pydantic's, and a reply that does not match fails. In both, \\s has every space of Unicode, but Kestrel's has only ASCII's.
So a valid name with an ideographic space is silently cut, and a value with a no-break space passes for ^\\S+$. The control uses ordinary spaces."""
from lib import *

WIDE, HARD = (" ", " ") if CONTROL else ("\u3000", "\u00a0")


def check():
    _, member = swarm(name=model(f'{{"v": "山田¦{WIDE}太郎¦"}}'), code=model(f'{{"v": "AB¦{HARD}12¦"}}'))
    node, wrong = member().serve(), []

    def value(name, pattern):
        schema = fields(v={"type": "string", "pattern": pattern})
        # If the grammar refuses the model's first choice, its second is to end the value.
        status, a = node.chat(name, response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)), logit_bias={"264": 1}, max_tokens=20)
        return json.loads(a["choices"][0]["message"]["content"])["v"] if status == 200 else None

    if (got := value("name", r"^[\p{L}\s]+$")) != f"山田{WIDE}太郎":
        wrong.append(f"the valid name came as {got!r}")
    if (got := value("code", r"^\S+$")) and not re.search(r"^\S+$", got):
        wrong.append(f"{got!r} passed for ^\\S+$")
    return wrong, "; ".join(wrong) or "both patterns meant what they do in JavaScript"


main(check)
