#!/usr/bin/env python3
"""In a terminal conversation, a whole reply is followed by /retry, which is stopped while the model still reasons. Does the next turn have the whole reply?

The template shows what the model is given: it raises an error if a reply of the history is empty, as those of Mistral's models do. Control: no /retry."""
from lib import *

STRICT = "{% for m in messages %}{% if m.role == 'assistant' and not m.content %}{{ raise_exception('EMPTY REPLY') }}{% endif %}{% endfor %}" + CHATML


def check():
    reasoning = "¦".join(f" {i}" + "x" * 900 for i in range(120))  # It fills the terminal's buffer, so the reply waits until that is read.
    _, member = swarm(m=model(f"<think>¦{reasoning}¦</think>¦ANSWER", template(os.environ["TEMPLATE"]) if "TEMPLATE" in os.environ else STRICT))
    terminal = Terminal(member().command + ["run", "--threads", "1", "m"])
    terminal.read(">>> ")
    terminal.type("hi\r")
    terminal.read("ANSWER.*>>> ")
    if not CONTROL:
        terminal.type("/retry\r")
        terminal.read(" 1xxx")
        terminal.type("\x03")
        assert "ANSWER" not in terminal.read("Stopped.*>>> ")
    said = []
    for message in "next", "again":
        terminal.type(message + "\r")
        said.append(re.search(r"ANSWER|kestrel: [^\n]*", terminal.read("(ANSWER|kestrel: ).*>>> "))[0])
    return said != ["ANSWER"] * 2, f"the next two turns got {said}"


main(check)
