"""B16: with tools offered, a reply fails with 503 if a sentence mentions <tool_call>, or if a GLM argument mentions <arg_key>.

--control mentions another tag."""
from lib import *


def check():
    call, key = ("<call>", "<key>") if CONTROL else ("<tool_call>", "<arg_key>")
    tools = dict(tools=[tool("write", fields(text=STRING))])
    got = replies(stop=(QWEN3, f"Qwen opens a call with ¦{call}¦.", tools), dots=(QWEN3, f"It looks like ¦{call}¦...</tool_call> in the log.", tools),
                  value=(GLM, THOUGHT + glm_call("write", text=f'KEY = "{key}"'), tools))
    failed = {k: text for k, (status, text, _) in got.items() if status != 200}
    return bool(failed), f"of {len(got)} replies, these failed: {failed}"


main(check)
