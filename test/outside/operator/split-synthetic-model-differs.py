#!/usr/bin/env python3
"""For a synthetic model in two parts, `run --file` and the swarm both answer, and differ. --control keeps the model in one file."""
from lib import *
import split


def scenario():
    model = generate("m", 2, 8)
    if not CONTROL:
        entries, tensors = split.read(model)
        model = split.write(f"{ROOT}/parts", entries, [tensors[:3], tensors[3:]])[0]
    swarm = Swarm().start()
    published = swarm.operator.do("publish", model, "--name", "m", "--no-profile", check=False).returncode == 0
    got, want = chat(swarm.member("chatter"), "m").stdout, reference(model)
    return got and want and got != want, f"published: {published}; the swarm says {got!r}, and run --file says {want!r}"


main(scenario)
