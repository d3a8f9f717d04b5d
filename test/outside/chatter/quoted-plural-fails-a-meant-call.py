"""A model names 'docs' in single quotes, and then makes a call that is in no quotation. The call must come.
--control has it name 'doc'."""
from lib import CONTROL, main
from kits.apis import Operator, outcome, real_template, reciter, tool

OPENING = f"I'll list the '{'doc' if CONTROL else 'docs'}' folder.\n"
CALL = '<tool_call>¦\n{"name": "shell", "arguments": {"command": "ls"}}\n¦</tool_call>'
ENDS = {"second-name": ("\nThen the '2024' one.", 60)}


def scenario():
    template = real_template("Qwen3-8B-Q8_0")
    node = Operator(**{name: reciter(name, f"{OPENING}¦{CALL}¦{end}", template) for name, (end, _) in ENDS.items()}).host().member().serve()
    seen = {name: outcome(node, name, tools=[tool("shell", "command")], max_tokens=limit) for name, (_, limit) in ENDS.items()}
    lost = {name: status for name, (status, _, calls) in seen.items() if len(calls) != 1}
    return bool(lost), f"{len(lost)} of {len(ENDS)} replies fail: {lost}"


main(scenario)
