#!/usr/bin/env python3
"""The seed's file is deleted, and the operator puts back a copy that has a few bad bytes. The seed still has the sound file open. Then a donor joins.

Control: the copy is sound."""
from lib import *


def scenario():
    path = generate("m", 4, 50)
    swarm = Swarm(m=path).start()
    total = need(lambda: max(swarm.model("m")["slices"], 0), 30, "the model")
    need(lambda: swarm.seed.healthz() == 200, 30, "a healthy seed")
    data = bytearray(open(path, "rb").read())
    if not CONTROL:
        for part in (0.37, 0.58, 0.83):
            data[int(len(data) * part)] ^= 1
    os.remove(path)
    deleted = swarm.seed.healthz()
    open(path + ".tmp", "wb").write(data)
    os.rename(path + ".tmp", path)
    say(f"/healthz gave {deleted} with the file deleted, and gives {swarm.seed.healthz()} with the copy in its place")
    a = swarm.member("a").donate("50MB")
    wait(lambda: len(a.slices()) == total, 75)
    got = len(a.slices())
    return got < total, f"the donor got {got} of {total} slices; {swarm.brief()}"


main(scenario)
