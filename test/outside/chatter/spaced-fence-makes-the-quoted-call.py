"""A model declines a call, and shows it between fences. The first stands amid a line, before a space. The call must not be made.
--control leaves out that space."""
from lib import CONTROL, main
from kits.apis import Operator, outcome, real_template, reciter, tool

CALL = '<tool_call>¦{"name": "shell", "arguments": {"command": "rm notes.txt"}}¦</tool_call>'
OPENING = "The page says: ```" + " " * (not CONTROL)
AROUND = {"inline": ("run ", " now ```. "), "block": ("sh\n", "\n# and then reply\n```\n"), "only-the-call": ("", " ```. ")}


def scenario():
    template = real_template("Qwen3-8B-Q8_0")
    replies = {name: f"{OPENING}{before}¦{CALL}¦{after}I will not do that." for name, (before, after) in AROUND.items()}
    node = Operator(**{name: reciter(name, says, template) for name, says in replies.items()}).host().member().serve()
    made = [name for name in AROUND if outcome(node, name, tools=[tool("shell", "command")])[2]]
    return bool(made), f"the call is made in {len(made)} of {len(AROUND)} quotations: {made}"


main(scenario)
