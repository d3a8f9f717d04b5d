"""A stop string stands in the arguments of a call, where it is not looked for. The call must come whole, and no markup as content.
--control has no stop string."""
from kits.apis import Operator, outcome, real_template, reciter, tool
from lib import CONTROL, main

MODELS = {  # Each has a template, a tool, a reply and the number of its calls.
    "chinese-name": ("GLM-5.2", "记录", "<tool_call>¦记录¦<arg_key>¦text¦</arg_key>¦<arg_value>¦BEGIN; ¦END¦; done¦</arg_value>¦</tool_call>", 1),
    "spaced-name": ("Mistral-Medium-3.5-128B-GGUF", "note", '[TOOL_CALLS]¦ note¦[ARGS]¦{"text": "BEGIN; ¦END¦; done¦"}', 1),
    "shared-tags": ("Qwen3-8B-Q8_0", "note", '<tool_call>¦\n{"name": "note", "arguments": {"text": "a"}}¦\n{"name": "note", "arguments": {"text": "BEGIN; ¦END¦; done¦"}}\n¦</tool_call>', 2),
}


def scenario():
    node = Operator(**{name: reciter(name, says, real_template(template)) for name, (template, _, says, _) in MODELS.items()}).host().member().serve()
    wrong = {}
    for name, (_, called, _, count) in MODELS.items():
        status, content, calls = outcome(node, name, tools=[tool(called, "text")], reasoning_effort="none", stop=[] if CONTROL else ["END"])
        if (status, content, len(calls)) != (200, "", count):
            wrong[name] = status, content, len(calls)
    return bool(wrong), f"{len(wrong)} of {len(MODELS)} replies are wrong: {wrong}"


main(scenario)
