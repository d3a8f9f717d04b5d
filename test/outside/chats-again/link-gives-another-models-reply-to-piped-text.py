#!/usr/bin/env python3
"""`run LINK MODEL < FILE`, where MODEL has been withdrawn, exits 0 with the reply of the swarm's other model to the name and the text.

The same command without the link, or with the text as an argument, is refused. With --control the text is given as an argument."""
from lib import *


def check():
    operator, member = swarm(big=model("I am¦ big."), small=model("I am¦ small."))
    invite = operator.do("invite").stdout.strip()
    operator.do("withdraw", "big")
    time.sleep(3)
    text = "Summarise these notes."
    command = Node().command + ["run", "--threads", "1", invite, "big"] + [text] * CONTROL
    done = subprocess.run(command, input="" if CONTROL else text, capture_output=True, text=True, timeout=120)
    return done.returncode == 0, f"asked for big, run exited {done.returncode} with {done.stdout or done.stderr[-120:]!r}"


main(check)
