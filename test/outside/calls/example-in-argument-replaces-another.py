"""B16: markup that is quoted within a Qwen3.5 argument cuts that argument short, and replaces another, with status 200.

--control does not indent the quoted markup."""
from lib import *


def check():
    example = "".join(("" if CONTROL else "  ") + line + "\n" for line in ["<parameter=city>", "Oslo", "</parameter>", "<parameter=path>", "b.py", "</parameter>"])
    meant = dict(path="a.py", text=f'x = """\n{example}"""')
    says, tools = THOUGHT + qwen_call("write", **meant), [tool("write", fields(path=STRING, text=STRING), strict=True)]
    got = replies(auto=(QWEN35, says, dict(tools=tools)), required=(QWEN35, says, dict(tools=tools, tool_choice="required")))
    wrong = {k: calls for k, (_, _, calls) in got.items() if calls and calls != [("write", meant)]}
    return bool(wrong), f"the model wrote one file to a.py, and these calls differed: {wrong}"


main(check)
