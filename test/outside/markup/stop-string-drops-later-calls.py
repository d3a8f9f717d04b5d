"""A model with Gemma 4's template says a sentence and makes two calls. The request has a line break as its stop string, and the model
writes none. Both calls must come. --control has no stop string."""
from kits.apis import Operator, outcome, real_template, reciter, tool
from lib import CONTROL, SetUp, main

SAYS = 'I will look.¦<|tool_call>¦call¦:look{place:¦75001}¦<tool_call|>'


def scenario():
    node = Operator(m=reciter("m", SAYS, real_template("gemma-4-26B-A4B-it-UD-Q8_K_XL"), loop=1)).host().member().serve()
    look = tool("look", "place")
    look["function"]["parameters"]["properties"]["place"]["type"] = "integer"
    counts = []
    for stop in "\n", "\n\n":
        # The model repeats its call of five tokens, and the limit falls at the end of the second.
        status, content, calls = outcome(node, "m", tools=[look], max_tokens=11, stop=[] if CONTROL else [stop])
        if status != 200:
            raise SetUp(content)
        counts.append(len(calls))
    return counts != [2, 2], f"of two calls, the two requests got {counts}"


main(scenario)
