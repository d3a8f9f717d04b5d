#!/usr/bin/env python3
"""B16: nothing that the model wrote is dropped, apart from markup. A model that encloses its answer in <response> shows an XML document whose root is
<response status="ok">. The document's closing tag, within a block of code, is removed, and the real closing tag comes as content.
In the control the root has no attribute."""
from lib import *

TEMPLATE = "{% for m in messages %}<|im_start|>{{ m.role }}\n{% if m.role == 'assistant' %}<response>{{ m.content }}</response>{% else %}{{ m.content }}{% endif %}<|im_end|>\n{% endfor %}<|im_start|>assistant\n<think>\n"
ANSWER = "```xml\n<response" + ' status="ok"' * (not CONTROL) + ">\n  <id>1</id>\n</response>\n```"


def check():
    _, member = swarm(m=model(f"Hm.¦</think>¦\n<response>\n¦{ANSWER}¦\n</response>", TEMPLATE))
    status, a = member().serve().chat("m", "Show a sample answer of the API, in XML.", max_tokens=20)
    assert status == 200, a
    got = a["choices"][0]["message"]["content"]
    return got != ANSWER, f"the content is {got!r}"


main(check)
