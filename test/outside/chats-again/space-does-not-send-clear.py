#!/usr/bin/env python3
"""The terminal's help says of a line that looks like a command: "To send it, begin it with a space."

" /clear" erases the conversation instead, without a word, and " /bye" ends it. With --control the line is " /help"."""
from lib import *


def check():
    _, member = swarm(m=model("Hello¦ there."))
    terminal = Terminal(member().command + ["run", "--threads", "1", "m"])
    terminal.read(">>> ")
    terminal.type("hi\r")
    terminal.read("there.*>>> ")
    terminal.type(" /help\r" if CONTROL else " /clear\r")
    sent = "Hello there." in terminal.read(r"/(help|clear)\n.*\n>>> ")
    return not sent, "the line was sent" if sent else "the line was taken for a command"


main(check)
