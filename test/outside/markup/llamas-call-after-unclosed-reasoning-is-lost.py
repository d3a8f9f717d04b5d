#!/usr/bin/env python3
"""B16: calls are separated from the reasoning. In the families that have tags, a call that breaks off the reasoning and ends the reply is made. Under Llama's
template it is taken for reasoning, even after <|python_tag|>, and the client gets an empty success. In the control the model closes its reasoning."""
from lib import *

THINKS = "<think>¦I need the weather.\n¦" + "</think>¦" * CONTROL
CALL = '{"name": "weather", "parameters": {"city": "Paris"}}'
REQUEST = dict(tools=[tool("weather", fields(city=STRING))])


def check():
    got = replies(qwen=(QWEN3, THINKS + hermes_call("weather", city="Paris"), REQUEST), llama=(LLAMA3, THINKS + CALL, REQUEST),
                  announced=(LLAMA3, THINKS + "<|python_tag|>¦" + CALL, REQUEST))
    assert got["qwen"][2], got
    return any(status == 200 and not calls for status, _, calls in got.values()), str(got)


main(check)
