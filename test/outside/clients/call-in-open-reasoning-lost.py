"""B16: a Qwen3.5 or GLM model begins a tool call without first closing its reasoning. Does the client get the call, or an error?

--control closes the reasoning first."""
from lib import *

CALLS = {
    QWEN35: "<tool_call>¦\n<function=weather>\n<parameter=city>\nOslo\n</parameter>\n</function>\n¦</tool_call>",
    GLM: "<tool_call>¦weather<arg_key>city</arg_key><arg_value>Oslo</arg_value>¦</tool_call>",
}


def check():
    _, member = swarm(**{f"m{i}": model("I will look it up.¦" + "</think>¦" * CONTROL + says, template(family)) for i, (family, says) in enumerate(CALLS.items())})
    node, offered = member().serve(), [tool("weather", {"type": "object", "properties": {"city": {"type": "string"}}})]
    answers = [node.chat(f"m{i}", tools=offered) for i in range(len(CALLS))]
    lost = [answer["choices"][0] for status, answer in answers if status == 200 and not calls_in(answer)]
    return bool(lost), f"{len(lost)} of {len(CALLS)} calls were lost with 200: {lost[:1]}"


main(check)
