#!/usr/bin/env python3
"""B16: reasoning is separated from the content. An answer that begins by naming <think>, and never closes it, is taken for reasoning, so the client gets an
empty success. That happens after the model has closed its real reasoning, unless a space follows the tag (Chinese has none), and under Llama's template even
if one does. In the control the tag is between backticks."""
from lib import *

TAG = "`<think>`" if CONTROL else "<think>"


def check():
    got = replies(["<think>"], chinese=(QWEN35, f"{THOUGHT}\n\n{TAG}标签用于推理。", {}), english=(QWEN35, f"{THOUGHT}\n\n{TAG}, which opens the reasoning.", {}),
                  llama=(LLAMA3, f"{TAG} is the tag that opens reasoning.", {}))
    return any(status != 200 or not content for status, content, _ in got.values()), str(got)


main(check)
