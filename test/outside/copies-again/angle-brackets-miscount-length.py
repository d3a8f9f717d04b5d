"""B15: in a required call of Qwen3.5 or GLM, the grammar counts "<b" as one character, so a valid string fails the reply.

--control uses round brackets."""
from toolslib import *


def check():
    text = "(b)hi(/b)" if CONTROL else "<b>hi</b>"
    request = dict(tools=[tool("f", fields(a=STRING | dict(minLength=8)))], tool_choice="required", max_tokens=400)
    got = replies(qwen=(QWEN35, THOUGHT + qwen_call("f", a=text), request), glm=(GLM, THOUGHT + glm_call("f", a=text), request))
    wrong = {k: v for k, v in got.items() if v[2] != [("f", dict(a=text))]}
    return bool(wrong), f"the model wrote {text} for a string of at least 8 characters, and these answers were wrong: {wrong}"


main(check)
