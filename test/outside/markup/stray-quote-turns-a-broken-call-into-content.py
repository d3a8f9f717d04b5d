#!/usr/bin/env python3
"""B16: a call that cannot be read fails the reply. If any earlier paragraph has a lone quotation mark, the first
mark within the unreadable call's own JSON is taken for its partner. The markup then comes as content.
The control has no lone mark."""
from lib import *

TEXT = "The error is a missing " + ("quote" if CONTROL else '"') + " on line 3.\n\nI will fix it.\n\n¦"
TOOLS = dict(tools=[tool("write", fields(text=STRING))])
WHOLE = '<tool_call>¦\n{"name": "write", "arguments": {"text": "a"}}\n¦</tool_call>'


def check():
    got = replies(broken=(QWEN3, TEXT + WHOLE.replace('"a"', '"say "a""'), TOOLS), unknown=(QWEN3, TEXT + WHOLE.replace("write", "erase"), TOOLS))
    return any(status == 200 and "<tool_call>" in content for status, content, _ in got.values()), str({k: (s, c[-60:], n) for k, (s, c, n) in got.items()})


main(check)
