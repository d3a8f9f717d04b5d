"""A model mentions three backticks, or names 'release notes', and then makes a call that is in no quotation. The call must come.
--control leaves those marks out of the first sentence."""
from lib import CONTROL, main
from kits.apis import Operator, outcome, real_template, reciter, tool

CALL = '<tool_call>¦\n{"name": "shell", "arguments": {"command": "ls"}}\n¦</tool_call>'
FENCE, NOTES = ("fences", "release notes") if CONTROL else ("```", "'release notes'")
CASES = {
    "fence-twice": (f"I'll search for {FENCE} in the file.\n", "\nThen I'll replace each ``` with tildes.", 60),
    "two-names": (f"I'll list the {NOTES} folder.\n", "\nThen the '.git' folder.", 60),
}


def scenario():
    template = real_template("Qwen3-8B-Q8_0")
    node = Operator(**{name: reciter(name, f"{before}¦{CALL}¦{after}", template) for name, (before, after, _) in CASES.items()}).host().member().serve()
    seen = {name: outcome(node, name, tools=[tool("shell", "command")], max_tokens=limit) for name, (_, _, limit) in CASES.items()}
    lost = {name: status for name, (status, _, calls) in seen.items() if len(calls) != 1}
    return bool(lost), f"{len(lost)} of {len(CASES)} replies fail: {lost}"


main(scenario)
