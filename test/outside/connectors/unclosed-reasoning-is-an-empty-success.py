#!/usr/bin/env python3
"""engines.md: nothing that the model wrote is dropped. Where the prompt opens the reasoning, and the model answers and ends without closing it,
`kestrel run MODEL PROMPT > file` writes nothing, says nothing, and exits 0. In the control the model closes its reasoning first."""
from lib import *


def check():
    _, member = swarm(m=model(THOUGHT * CONTROL + "The answer¦ is 4.", template(QWEN35)))
    done = member().do("run", "m", "What is 2 + 2?", "--threads", "1", check=False)
    return done.returncode == 0 and "is 4." not in done.stdout + done.stderr, f"exit {done.returncode}, output {done.stdout!r}"


main(check)
