# One chat fills a small router's table, which cuts the household off and fails the next chat

**Fixed.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise. A regression from 56a64e4b.

**Promise.** E1: no turn fails while its slices have a holder. E8: no router set-up is needed. The changelog does disclose "up to 2,048 short-lived entries".

**Trigger.** Plain use, behind a router that has room for 1,024 flows, keeps an unanswered one for two minutes, and refuses new ones while full. That is imitated by nftables; no real router was tried. Six donors are behind symmetric NATs. The seed is dialable, and has everything.

**How it shows.** 3 of 3. The first chat replied, no sooner than without punches. A housemate could make no connection for 90 s. The next `run` failed with `no tracker can be reached`. With Linux's 30 s, the housemate was cut off for 22 s.

**Control.** With `max-connections 99`, or on 56a64e4b, nobody is cut off, and the second reply takes 1 s.

**Cause.** `routeFor` (network/dial.go) allows a birthday punch to any such neighbour, even while the downlink is full. `maxBirthdayRounds` (network/birthday.go) assumes a large table and 30 s.

**Fix.** A machine makes eight rounds in two minutes, whichever end calls, and a round takes 64 entries at each end. That is half of such a table. The chance of a hit is the same as with 32 and 128. The script held in four runs of four.

**Cost.** One or two punches in two minutes, where there were about sixteen. Most of [the 7% that they gained](../punching-symmetric-nat.md#on-kernel-links) is probably gone; we did not measure it.
Two machines in one home can still fill such a table together. The ration goes to the first peer that a chat dials, and not to the best.

**Test.** `TestBirthdayPunchesStayWithinARoutersTable`, and the script of this name in `test/outside`.
