"""B15: after a string with minLength, the grammar of a required Qwen3.5 or GLM call allows anything, so the reply fails instead of being steered.

The model prefers a colour that the enum lacks. --control leaves minLength out."""
from lib import *


def check():
    schema = fields(name=STRING if CONTROL else {**STRING, "minLength": 1}, colour={**STRING, "enum": ["red"]})
    says = THOUGHT + "<tool_call>¦\n<function=paint>\n<parameter=name>\ndoor\n</parameter>\n<parameter=colour>\n¦pink\n</parameter>\n</function>\n</tool_call>"
    _, member = swarm(m=model(says, template(QWEN35)))
    node = member().serve()
    # Byte tokens have equal logits, so the grammar alone decides which of them is written.
    status, a = node.chat("m", tools=[tool("paint", schema)], tool_choice="required", max_tokens=200)
    got = calls_in(a) if status == 200 else a["error"]["message"]
    return got != [("paint", {"name": "door", "colour": "red"})], f"the answer was {status} {got}"


main(check)
