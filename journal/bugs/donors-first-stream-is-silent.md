# A donor's first streams gave no sign of life while its chatter started

**Fixed.**

**Found by** [an outside storm](../leads/storms-after-the-fixes.md), in which three first requests were silent for 15 to 20 s.

**How it showed.** In virtual time, no keep-alive was sent for as long as the chatter took to start. The storm's own cause is inferred: its disk was slow, and a first start syncs 16 times.

**Cause.** A donor starts its chatter at the first request, and did so before the loop that sends keep-alives.

**Fix.** The chatter starts in the goroutine that computes the reply. So it does for counting tokens.

**Cost.** If a start fails after over 10 s, a stream reports that in its body, and not by its status.

**Test.** `TestAStreamIsKeptAliveWhileADonorsChatterStarts`
