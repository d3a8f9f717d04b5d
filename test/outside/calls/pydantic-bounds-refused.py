"""B15: pydantic writes a bound as "ge" or "gt" for a union, or after a validator, and such a schema is refused.

--control spells the bounds as JSON Schema does."""
from lib import *


def check():
    ge, gt = ("minimum", "exclusiveMinimum") if CONTROL else ("ge", "gt")
    # These are for `price: int | float = Field(ge=0)` and `count: Annotated[int, BeforeValidator(f), Field(gt=0)]`.
    schema = fields(price={"anyOf": [{"type": "integer"}, {"type": "number"}], ge: 0, "title": "Price"}, count={gt: 0, "title": "Count", "type": "integer"})
    got = replies(format=(QWEN3, '{"price": 3, "count": 1}', dict(response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)))),
                  required=(QWEN3, hermes_call("f", price=3, count=1), dict(tools=[tool("f", schema)], tool_choice="required")))
    return any(status != 200 for status, _, _ in got.values()), f"the answers were {got}"


main(check)
