"""B16: a string argument of a Qwen3.5 call still becomes a number under some schemas, so "3.10" arrives as 3.1.

--control declares the argument as a plain string."""
from lib import *

SCHEMAS = dict(
    union={"type": "object", "anyOf": [fields(by={"const": "tag"}, v=STRING), fields(by={"const": "score"}, v={"type": "number"})]},
    enum=fields(by=STRING, v={"type": "string", "enum": [3.9, 3.10]}),
    capitals=fields(by=STRING, v={"type": "STRING"}),
    pattern={"type": "object", "patternProperties": {".*": STRING}},
    named={**fields(by=STRING, v={"$ref": "V"}), "$defs": {"V": {"$id": "V", **STRING}}})


def check():
    says = THOUGHT + qwen_call("find", by="tag", v="3.10")
    got = replies(**{k: (QWEN35, says, dict(tools=[tool("find", fields(by=STRING, v=STRING) if CONTROL else s)])) for k, s in SCHEMAS.items()})
    wrong = {k: calls[0][1]["v"] for k, (status, _, calls) in got.items() if status == 200 and calls[0][1]["v"] != "3.10"}
    return bool(wrong), f'under these schemas the string "3.10" was changed: {wrong}'


main(check)
