"""B16, F1: a tool's parameter may be a list or a string, and a Qwen3.5 or GLM model passes a list. Does a list arrive?

--control gives the parameter only the type of a list."""
from lib import *

CALLS = {
    QWEN35: '</think>¦<tool_call>¦\n<function=remove>\n<parameter=paths>\n["a.txt", "b.txt"]\n</parameter>\n</function>\n¦</tool_call>',
    GLM: '</think>¦<tool_call>¦remove<arg_key>paths</arg_key><arg_value>["a.txt", "b.txt"]</arg_value>¦</tool_call>',
}


def check():
    _, member = swarm(**{f"m{i}": model(says, template(family)) for i, (family, says) in enumerate(CALLS.items())})
    node, listed = member().serve(), {"type": "array", "items": {"type": "string"}}
    offered = [tool("remove", {"type": "object", "properties": {"paths": listed if CONTROL else {"anyOf": [{"type": "string"}, listed]}}})]
    got = [calls_in(node.chat(f"m{i}", tools=offered)[1])[0][1]["paths"] for i in range(len(CALLS))]
    return any(paths != ["a.txt", "b.txt"] for paths in got), f"the client gets paths = {got}"


main(check)
