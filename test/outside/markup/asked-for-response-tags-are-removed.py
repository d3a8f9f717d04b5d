#!/usr/bin/env python3
"""B16: nothing that the model wrote is dropped, apart from markup. Granite 3.3's template names <response></response> only in a sentence that it renders
when reasoning is on. In a plain chat the model has been told of no such tags, and writes them only because the user asks. Kestrel still takes them for markup:
an XML document loses its root, and a tagged answer with text after it loses only its opening tag. The template here is written in that family's manner.
In the control the template lacks the sentence, and renders the very same prompt."""
from lib import *

TEMPLATE = ("" if CONTROL else "{% if thinking %}Reason within <think></think>, and answer within <response></response>.{% endif %}") + CHATML
CASES = dict(xml=("Give the status as XML, with the root element response.", "<response>¦\n  <status>ok</status>\n¦</response>"),
             tagged=("Is it safe? Put yes or no between <response></response> tags, and then say why.", "<response>¦yes¦</response>¦\nIt has a lock."))


def check():
    _, member = swarm(**{name: model(says, TEMPLATE) for name, (_, says) in CASES.items()})
    node, wrong = member().serve(), []
    for name, (prompt, says) in CASES.items():
        status, a = node.chat(name, prompt, max_tokens=20)
        assert status == 200, a
        if (got := a["choices"][0]["message"]["content"]) != says.replace("¦", ""):
            wrong.append(f"{says.replace('¦', '')!r} came as {got!r}")
    return wrong, "; ".join(wrong) or "both replies came whole"


main(check)
