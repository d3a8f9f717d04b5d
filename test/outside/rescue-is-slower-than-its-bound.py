#!/usr/bin/env python3
"""While the first tracker gives no orders, repair goes at about ten slices a second for each donor, whatever the links can carry.

Promise (D4): three copies return within 8 s + 2 s + B/(s×U), and 20 s more for a tracker that orders nothing. Here B is 20 MB on loopback.
The script allows 40 s for an idle donor on top, and 10 s for the bytes.
Cause: a tracker that is not followed gives orders only once a second (rescueEvery in internal/tracker/placement/rescue.go), and only
four more than the donor's pace, which has decayed by then. Where nobody is trusted, checkRescues (internal/peer/trackerclient/rescue.go)
also sleeps before every slice, even if the last was found to be needed.
--control has the first tracker give its orders."""
from lib import *
from liar import repair_under


def scenario():
    model = generate("m", 16, 125, 1, "--slice", "10kB")
    took, short, slices = repair_under(None if CONTROL else "silent", model, 80)
    return not took, f"the repair of {slices} slices took {took:.0f} s" if took else f"80 s after a donor died, {short} of {slices} slices still had two copies"


main(scenario)
