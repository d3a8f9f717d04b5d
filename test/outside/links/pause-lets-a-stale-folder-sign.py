#!/usr/bin/env python3
"""An operator's folder was restored from before a ban. `describe` is waiting for a slow tracker when `pause` is run. Does it end without signing?

Control: no pause. With --interrupt, Ctrl-C takes the place of the pause."""
from lib import *


def test():
    operator = swarm(m=generate("m.gguf", 1, 2, 4, "30kB"))
    laptop = Node("laptop")
    shutil.copytree(f"{operator.dir}/operator", f"{laptop.dir}/operator")
    operator.do("ban", "ab" * 32)
    signed = lambda: {f: open(f, "rb").read() for f in glob.glob(f"{laptop.dir}/operator/**/catalog*", recursive=True)}
    need(before := signed(), "no catalogue found")
    operator.process.send_signal(signal.SIGSTOP)
    command = laptop.spawn("describe", "m", "--description", "New.")
    time.sleep(0.5)
    if "--interrupt" in sys.argv:
        command.send_signal(signal.SIGINT)
    elif not CONTROL:
        laptop.do("pause")
    time.sleep(0.6)
    operator.process.send_signal(signal.SIGCONT)
    code = command.wait(60)
    return signed() != before, f"describe exited {code}, the catalogue is {'newly signed' if signed() != before else 'unchanged'}, and it said {laptop.log()[-330:]!r}"


main(test)
