#!/usr/bin/env python3
"""In a folder that was entered through a symbolic link, `publish ../m.gguf` signs another file than every other program opens.
--control enters the folder by its real name."""
from lib import *


def scenario():
    for folder in ("home", "big/work"):
        os.makedirs(f"{ROOT}/{folder}")
    os.symlink(f"{ROOT}/big/work", f"{ROOT}/home/work")
    stale = generate("home/m", 2, 8, 1)
    generate("big/m", 2, 8, 2)
    swarm = Swarm().start()
    ENV["PWD"] = f"{ROOT}/big/work" if CONTROL else f"{ROOT}/home/work"  # As a shell sets it after cd.
    os.chdir(ENV["PWD"])
    swarm.publish("m", "../m.gguf")
    got, want = chat(swarm.member("chatter"), "m"), reference("../m.gguf")
    if got.returncode or not want:
        raise SetUp(last(got.stderr))
    return got.stdout != want, "the swarm's reply " + ("equals that of `run --file ../m.gguf`" if got.stdout == want else f"differs from that of `run --file ../m.gguf`; it is that of home/m.gguf: {got.stdout == reference(stale)}")


main(scenario)
