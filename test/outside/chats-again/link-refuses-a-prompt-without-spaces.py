#!/usr/bin/env python3
"""`run LINK PROMPT < FILE` answers with the swarm's only model.

A whole sentence in a language without spaces is taken for a model's name, which it cannot be, and is refused. With --control it is in English."""
from lib import *


def check():
    operator, _ = swarm(m=model("Here¦ it is."))
    prompt = "Summarise these notes:" if CONTROL else "请总结下面的笔记："
    command = Node().command + ["run", "--threads", "1", operator.do("invite").stdout.strip(), prompt]
    done = subprocess.run(command, input="Some notes.", capture_output=True, text=True, timeout=120)
    return done.returncode != 0, f"run exited {done.returncode} with {done.stdout or done.stderr[-120:]!r}"


main(check)
