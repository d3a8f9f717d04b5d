"""F1, B15: a strict tool's call fails with 503 although pydantic or zod, which wrote its schema, accept it. No grammar steers the model.

The pattern's schema is as pydantic writes it. In anybody else's, \\w is only ASCII, and the same call must fail.
--control has the model write values that the validator accepts too."""
from lib import *

CASES = dict(  # The schema, a value that its writer accepts, and one for the control.
    datetime=({"type": "string", "format": "date-time"}, "2024-05-01T10:00:00", "2024-05-01T10:00:00Z"),
    time=({"type": "string", "format": "time"}, "10:30:00", "10:30:00Z"),
    duration=({"type": "string", "format": "duration"}, "PT1.5S", "PT1S"),
    word=({"pattern": r"^\w+$", "title": "V", "type": "string"}, "Zoë", "Zoe"))


def check():
    cases = dict(CASES, ascii=({"type": "string", "pattern": r"^\w+$"}, "Zoë", "Zoë"))
    got = replies(**{k: (QWEN3, hermes_call("f", v=values[CONTROL]), dict(tools=[tool("f", fields(v=schema), strict=True)])) for k, (schema, *values) in cases.items()})
    if got.pop("ascii")[2]:
        return True, "a call that breaks its JSON Schema was let through"
    failed = {k: text for k, (_, text, calls) in got.items() if not calls}
    return bool(failed), f"of {len(got)} valid calls, these failed: {failed}"


main(check)
