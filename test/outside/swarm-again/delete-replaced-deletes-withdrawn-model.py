#!/usr/bin/env python3
"""`leave --delete-replaced` deletes the last copies of a withdrawn model, if the operator has since used its name again.

Promise (D17, D18): the flag gives up only the replaced versions, and "still spares every other last copy". A version stays withdrawn
when its name is used again.
Cause: Donor.withdrawn (internal/peer/donor/vacate.go) asks only whether the name is listed, and ignores NameReusedIn, unlike Store.Replaced.
--control publishes the second model under another name."""
import time
from lib import *


def scenario():
    path = generate("m", 2, 10, 1)
    swarm = Swarm(m=path).start()
    donor = swarm.member("donor").donate("50MB")
    need(lambda: swarm.least("m") >= 1, 60, "one copy")
    names, name = donor.slices(), "other" if CONTROL else "m"
    os.remove(path)  # Otherwise the seed has a copy too.
    swarm.operator.do("withdraw", "m")
    time.sleep(2)
    swarm.publish(name, generate("other", 1, 4, 2))
    need(lambda: len(donor.slices()) > len(names), 60, "a slice of the second model")
    left = donor.do("leave", "--delete-replaced", "--patience", "10s", check=False)
    say(left.returncode, left.stderr.strip())
    kept = len(donor.slices() & names)
    return kept < len(names), f"leave exited {left.returncode}, and kept {kept} of the withdrawn model's {len(names)} slices, which no other donor had"


main(scenario)
