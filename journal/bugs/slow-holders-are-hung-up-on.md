# A node with a fast link hung up on holders that were slow themselves

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** From twelve holders with 160 kbit/s each, a chat got 6 to 7 MB in 100 s, of a possible 24. It now gets 15.6 MB.

**Cause.** [The rule for slow links](7.9-slow-link-many-sources.md) judged by the rate of each source alone. It could not tell a full downlink from many slow uplinks.

**Fix.** The rule acts only when no source has delivered a chunk for 8 s, and none is on course to finish one within 45 s.

**Cost.** A link that really is slow is recognised after about 10 s, not 5 s.

**Test.** `TestSourcesThatAreSlowThemselvesAreAllKept`.
