#!/usr/bin/env python3
"""`publish` signs parts from two different splits of a model, in place of the version that worked. --control gives it the parts of one split."""
from lib import *
import split


def scenario():
    model = f"{SRC}/models/fledgling.gguf"
    if not (want := reference(model)):
        raise SetUp("this script needs llama.cpp")
    swarm, (entries, tensors) = Swarm(m=model).start(), split.read(model)
    half, seen = len(tensors) // 2, []
    for name, shift in {"matching": 0}.items() if CONTROL else {"overlapping": 3, "short": -1}.items():
        swarm.publish("m", model)
        # The second part is of a later upload, which was cut at another tensor.
        paths = split.write(f"{ROOT}/{name}", entries, [tensors[:half + shift], tensors[half:]], len(tensors))
        done = swarm.operator.do("publish", paths[0], "--name", "m", check=False)
        time.sleep(1)
        got = chat(swarm.member(name), "m")
        if got.stdout != want:
            seen.append(f"{name} parts: publish exited {done.returncode}, and a chat fails with {last(got.stderr)[:110]!r}")
    return seen, "; ".join(seen) or "chats work after publish"


main(scenario)
