"""A calculator's schema lists the same operands in another order in each of its four operations. A sum of eleven numbers must be answered.
--control lists the operands in one order."""
from kits.apis import Operator, reciter
from lib import CONTROL, SetUp, main

DEPTH, SIGNS = 10, ["add", "sub", "mul", "div"]
OPERANDS = [{"$ref": f"#/$defs/{sign}"} for sign in SIGNS]


def operation(n):
    turn = 0 if CONTROL else n
    operand = {"anyOf": [*OPERANDS[turn:], *OPERANDS[:turn], {"type": "integer"}]}
    parts = {"left": operand, "op": {"const": SIGNS[n]}, "right": operand}
    return {"type": "object", "properties": parts, "required": list(parts), "additionalProperties": False}


def under(schema):
    return dict(response_format={"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}, max_tokens=40)


def scenario():
    tokens = [*['{"left":\n' + " " * i for i in range(DEPTH)], "100", *[f',"op":"add","right":{i + 1}}}' for i in range(DEPTH)]]
    node = Operator(m=reciter("m", tokens)).host().member().serve()
    if node.ask("m") != (200, "".join(tokens)):
        raise SetUp("the model does not recite its sum")
    status, text = node.ask("m", **under({"anyOf": OPERANDS, "$defs": {sign: operation(n) for n, sign in enumerate(SIGNS)}}))
    return (status, text) != (200, "".join(tokens)), f"a reply of {len(tokens)} tokens got {status}: {text[:130]!r}"


main(scenario)
