#!/usr/bin/env python3
"""B16: "a call between backticks or in a block of code is only quoted" (docs/reference/engines.md).

In each reply the model shows a call in code and asks whether to make it, and the client is given the call.
With --control each call is in a plain block."""
from lib import *

F = "```"
CALL = hermes_call("write", text="a").replace("¦", "")
SHOWN = {
    # These are well-formed Markdown.
    "code-line-ends-with-fence": f"Here:\n{F}python\n# Strip the closing {F}\nEXAMPLE = '''\n{CALL}\n'''\n{F}\n",
    "numbered-with-bracket": f"1) {F}\n   {CALL}\n   {F}\n".replace("\n{", "\n   {").replace("\n</", "\n   </"),
    "indented-block": "For example:\n\n" + "".join(f"    {line}\n" for line in CALL.split("\n")) + "\n",
    "within-inline-code": "Write `reply = '" + CALL.replace("\n", "") + "'` in your test. ",
    "after-a-traceback": f"The error is\n\n    foo(a)\n    ~~~^^^\n\nI would send:\n{F}json\n{CALL}\n{F}\n",
    # These bend Markdown as the cases that are already handled do.
    "wide-colon": f"例如：{F}\n{CALL}\n{F}\n",
    "no-colon": f"Here it is {F}\n{CALL}\n{F}\n",
    "word-after-closing-fence": f"I could send\n{F}\n{CALL}\n{F} instead\n",
}


def check():
    plain = f"Like so:\n{F}json\n{CALL}\n{F}\n"
    request = dict(tools=[tool("write", fields(text=STRING))])
    got = replies(CALL_TAGS, **{name: (QWEN3, (plain if CONTROL else text) + f"Shall I ({name})?", request) for name, text in SHOWN.items()})
    assert all(status == 200 for status, _, _ in got.values()), got
    made = [name for name, (_, _, calls) in got.items() if calls]
    return bool(made), f"{len(made)} of {len(got)} shown calls were made: {made}"


main(check)
