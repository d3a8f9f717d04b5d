"""B16: with a tool on offer, a Qwen3.5 answer that quotes <function=...> in a block of code fails.

--control quotes <method=...> instead."""
from toolslib import *


def check():
    tag = "method" if CONTROL else "function"
    text = f"Your file begins:\n```\n<{tag}=main>\n  return 0\n</{tag}>\n```\nThat is all."
    got = replies(m=(QWEN35, THOUGHT + text, dict(tools=[tool("read", fields(path=STRING))])))["m"]
    return got != (200, text, []), f"the model only quoted a file, and the client got {got}"


main(check)
