#!/usr/bin/env python3
"""A first tracker that gives no orders stops an honest second tracker's repairs for good, by naming holders that only ever answer "busy".

Promise (D20): a lying tracker, by itself, cannot stop repair beside an honest one.
Cause: needless (internal/peer/trackerclient/rescue.go) counts an excuse as a copy, and takes the holders' names from the very tracker
whose neglect is being mended. The liar needs no slice and no accomplice: one more key of its own, beside two real holders, is enough.
--control has the first tracker give no orders, and tell no other lie."""
from lib import *
from liar import repair_under


def scenario():
    took, short, slices = repair_under("silent" if CONTROL else "excuses", generate("m", 2, 20, 1), 110)
    return not took, f"the repair took {took:.0f} s" if took else f"110 s after a donor died, {short} of {slices} slices still had two copies, beside an honest tracker and an empty donor"


main(scenario)
