#!/usr/bin/env python3
"""B16: an answer that begins by naming <think>, with a space after it, loses its start from the content if it later names </think>, and all of it if a limit on
tokens cuts it. That is so even after the model has closed its real reasoning. In the control the tags are between backticks."""
from lib import *

OPEN, END = ("`<think>`", "`</think>`") if CONTROL else ("<think>", "</think>")


def check():
    both, long = f"{OPEN} and {END} are the tags.", f"{OPEN} is¦ the¦ tag¦ that¦ opens¦ all¦ of¦ a¦ model's¦ private¦ reasoning."
    got = replies(["<think>"], qwen=(QWEN35, f"{THOUGHT}\n\n¦{both}", {}), llama=(LLAMA3, both, {}), cut=(LLAMA3, long, dict(max_tokens=6)))
    return any(status != 200 or not (content or "").startswith(OPEN) for status, content, _ in got.values()), str(got)


main(check)
