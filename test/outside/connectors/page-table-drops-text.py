#!/usr/bin/env python3
"""engines.md: nothing that the model wrote is dropped. If a table's cell has a | in code, as in a table of operators or shell commands, the row
has too many cells, and the chat page silently leaves out the rest of it. The control has no such bar."""
from lib import *


def check():
    code = "a or b" if CONTROL else "a || b"
    _, member = swarm(m=model(f"| Operator | Meaning |\n|---|---|\n¦| `{code}` | true if either is |\n¦| `a && b` | true if both are |"))
    tab = Tab(Browser(), member().serve().url)
    tab.send("List the operators.")
    tab.finish()
    shown = " ".join(tab.turns()[0][1].split())
    assert "both" in shown, shown
    return "true if either is" not in shown, f"the page shows {shown!r}"


main(check)
