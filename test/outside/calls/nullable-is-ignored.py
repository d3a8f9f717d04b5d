"""B15: "nullable": true, which OpenAI's package writes for zod 3's .nullable(), is neither honoured nor refused.

--control spells the same type as ["string", "null"]."""
from lib import *


def check():
    schema = fields(due={"type": ["string", "null"]} if CONTROL else {"type": "string", "nullable": True})
    tools = dict(tools=[tool("f", schema, strict=True)])
    got = replies(strict=(QWEN3, hermes_call("f", due=None), tools), tagged=(GLM, THOUGHT + glm_call("f", due="null"), tools),
                  format=(QWEN3, '{"due": null}', dict(response_format=dict(type="json_schema", json_schema=dict(name="s", schema=schema)), max_tokens=8)))
    wrong = {k: v for k, v in got.items() if v not in [(200, "", [("f", {"due": None})]), (200, '{"due": null}', [])]}
    return bool(wrong), f"the model wrote null for a nullable string, and these answers differed: {wrong}"


main(check)
