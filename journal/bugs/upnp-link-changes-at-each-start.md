# `share` moved to a random public port at each start, or after one refused renewal

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** If another machine had port 4100, each start printed a new link. One refusal while the line redialled killed the link for as long as `share` ran.

**Cause.** The router was never asked for the port that is in the link, and every refusal was taken for a conflict.

**Fix.** The signed port, or else the first one granted, is always asked for first, and is given up only while another machine has it.

**Test.** `TestUPnPKeepsThePortThatIsInTheLink`.
