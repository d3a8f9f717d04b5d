"""A tool has a parameter of type object that is marked "required": true, as in draft 3 of JSON Schema. The chat must be answered.
--control leaves out that mark."""
from kits.apis import Operator, outcome, real_template, reciter, tool
from lib import CONTROL, main

MODELS = {"gpt-oss": ("gpt-oss-20b-Q8_0", "<|channel|>¦final¦<|message|>¦Hello."), "gemma": ("gemma-4-26B-A4B-it-UD-Q8_K_XL", "Hello.")}


def scenario():
    node = Operator(**{name: reciter(name, says, real_template(template)) for name, (template, says) in MODELS.items()}).host().member().serve()
    ship = tool("ship")
    address = dict(type="object", properties=dict(city=dict(type="string")))
    ship["function"]["parameters"]["properties"]["address"] = address if CONTROL else dict(address, required=True)
    got = {name: outcome(node, name, tools=[ship])[:2] for name in MODELS}
    return any(answer != (200, "Hello.") for answer in got.values()), str(got)


main(scenario)
