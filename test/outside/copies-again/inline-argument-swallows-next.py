"""B16: a Qwen3.5 argument that ends on its own line takes in the next argument, if that one is indented, with status 200.

--control does not indent the arguments."""
from toolslib import *


def check():
    indent = "" if CONTROL else "  "
    says = f"{THOUGHT}<tool_call>¦\n<function=write>\n{indent}<parameter=path>a.py</parameter>\n{indent}<parameter=text>\nx = 1\n</parameter>\n</function>\n¦</tool_call>"
    _, _, calls = replies(m=(QWEN35, says, dict(tools=[tool("write", fields(path=STRING, text=STRING))])))["m"]
    return calls not in ([], [("write", dict(path="a.py", text="x = 1"))]), f"the model wrote x = 1 to a.py, and the client got {calls}"


main(check)
