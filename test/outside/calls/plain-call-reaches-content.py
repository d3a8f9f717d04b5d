"""B16: four calls of an offered tool reach the client as content, with status 200 and finish_reason "stop".

--control writes each in its family's strictest form."""
from lib import *


def check():
    tools = dict(tools=[tool("now", fields()), tool("write", fields(text=STRING))])
    whole = qwen_call("write", text="a")
    got = replies(
        bare=(LLAMA3, '{"name": "now", "parameters": {}}' if CONTROL else '{"name": "now"}', tools),
        typed=(LLAMA3, "<|python_tag|>¦{" + '"type": "function", ' * (not CONTROL) + '"name": "write", "parameters": {"text": "a"}}', tools),
        unopened=(QWEN35, THOUGHT + (whole if CONTROL else whole.partition("¦")[2]), tools),
        thinking=(QWEN35, "Hm.\n¦" + qwen_call("write", text="strip tags" if CONTROL else "strip </think> tags"), tools))
    wrong = {k: text for k, (status, text, calls) in got.items() if status == 200 and not calls}
    return bool(wrong), f"these calls came as content: {wrong}"


main(check)
