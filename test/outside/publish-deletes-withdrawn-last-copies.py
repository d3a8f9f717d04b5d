#!/usr/bin/env python3
"""On donors that have filled their disks up to the headroom, publishing a model deletes a withdrawn model's last copies, with no
`discard` and no act of any owner.

Promise (D18, `kestrel discard --help`): for a week donors keep at least one copy of a withdrawn model, even if the listed ones lack room.
Cause: the donor's own copy of the new manifest takes the disk below its headroom. trimObsolete (internal/peer/donor/shed.go) then calls
Store.Free, which deletes obsolete slices with no witness, and before any listed slice that has other copies.
The last model has 15,000 slices, like the swarm's usual one. With --control it has 100, so its manifest is small. Needs root, for tmpfs."""
from lib import *


def scenario():
    old, second = generate("old", 2, 50, 1, "--dense", "40kB", "--slice", "100kB"), generate("second", 2, 60, 2, "--dense", "40kB", "--slice", "100kB")
    third = generate("third", *((2, 50) if CONTROL else (60, 250)), 3, "--dense", "40kB", "--slice", "2kB")
    swarm = Swarm(old=old).start()
    swarm.operator.do("enrol", "--everyone")  # Otherwise no donor is a witness.
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1") for i in range(4)]
    for d in donors:
        tmpfs(d.dir, 12500000)
        d.donate("12MB", "--headroom", "2MB")
    need(lambda: swarm.least("old") >= 3, 90, "three copies")
    names = set().union(*[d.slices() for d in donors])
    os.remove(old)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "old")
    swarm.publish("second", second)
    need(lambda: swarm.status().get("lack", {}).get("bytes") and not swarm.status().get("orders"), 120, "full disks")
    time.sleep(8)
    say("the withdrawn model's slices by copies:", histogram(donors, names))
    if 0 in histogram(donors, names):
        return True, "last copies were deleted for the second model"
    swarm.publish("third", third)
    time.sleep(20)
    found = histogram(donors, names)
    return 0 in found, f"after the publish, the withdrawn model's slices by copies: {found}"


main(scenario)
