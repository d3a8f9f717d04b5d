# One slow taker of a retired version held up a `leave`

**Fixed.**

**Found by** an outside test of the repair of retired versions.

**How it showed.** A trusted donor with `--max-download 64kbit` held a leave for over 60 s, beside an idle fast one. It had taken 2 s before retired versions were handed on.

**Cause.** The leaver shared its slices out by rank, as a repair does, and sent one share after another.

**Fix.** Up to eight takers each get the next slice when they are ready. One that has nothing left also gets those over which another has taken 2 s. A leaver replaces only its own copy.

**Cost.** The last few slices may be sent more than once. If every taker is slow, the leaver [waits](thin-uplink-hands-nothing-on.md).

**Test.** `TestASlowTakerHoldsUpNoLeaver`.
