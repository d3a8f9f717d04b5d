"""F2, "Stop lists strings that end the reply": a stop string is not seen while the parser holds back or trims its white space.

The stopper gets only the content that the parser has passed on, and that has no white space at the start or the end of a section.
So with the stop "\\n\\n" a call after the blank line is still made, and a model that writes only line breaks runs on to the limit.
--control puts a letter after the blank line."""
from lib import *


def check():
    gap = "\n\n" + "x" * CONTROL
    _, member = swarm(call=model(f"No.¦{gap}¦" + hermes_call("delete", path="/"), template(QWEN3)), breaks=model(gap, loop=True),
                      opening=model("<think>¦Hm.¦</think>¦" + "x" * CONTROL + "\nObservation:¦ made up", template(QWEN3)))
    node, wrong = member().serve(), []
    answer = node.chat("call", stop=["\n\n"], tools=[tool("delete", fields(path=STRING))])[1]
    if calls_in(answer):
        wrong.append(f"the call {calls_in(answer)} was made after the stop")
    answer = node.chat("opening", stop=["\nObservation:"])[1]
    if "made up" in (content := answer["choices"][0]["message"]["content"]):
        wrong.append(f"the reply went on past the stop: {content!r}")
    answer = node.chat("breaks", stop=["\n\n"], max_tokens=500)[1]
    if answer["choices"][0]["finish_reason"] != "stop":
        wrong.append(f"blank lines ran on for {answer['usage']['completion_tokens']} tokens")
    return bool(wrong), "; ".join(wrong) or "each reply ended at its stop"


main(check)
