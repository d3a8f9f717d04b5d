"""B16: a Qwen3.5 argument takes in the next one, with status 200, if its closing tag and the next opening follow its value on the same line.

--control breaks the line between those two tags."""
from toolslib import *


def check():
    between = "\n" if CONTROL else ""
    says = f"{THOUGHT}<tool_call>¦\n<function=write>\n<parameter=path>\na.py</parameter>{between}<parameter=text>\nx = 1\n</parameter>\n</function>\n¦</tool_call>"
    _, _, calls = replies(m=(QWEN35, says, dict(tools=[tool("write", fields(path=STRING, text=STRING))])))["m"]
    return calls not in ([], [("write", dict(path="a.py", text="x = 1"))]), f"the model wrote x = 1 to a.py, and the client got {calls}"


main(check)
