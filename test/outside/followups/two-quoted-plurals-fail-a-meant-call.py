"""A model names 'docs', makes a call that is in no quotation, and then names 'tests'. The call must come.
--control has it name 'test'."""
from lib import CONTROL, main
from kits.apis import Operator, outcome, real_template, reciter, tool

CALL = '<tool_call>¦\n{"name": "shell", "arguments": {"command": "ls"}}\n¦</tool_call>'
REPLY = f"I'll list the 'docs' folder.\n¦{CALL}¦\nThen the '{'test' if CONTROL else 'tests'}' folder."


def scenario():
    node = Operator(m=reciter("m", REPLY, real_template("Qwen3-8B-Q8_0"))).host().member().serve()
    status, text, calls = outcome(node, "m", tools=[tool("shell", "command")])
    return len(calls) != 1, f"status {status}, with {len(calls)} calls: {text!r}"


main(scenario)
