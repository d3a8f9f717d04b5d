# A lowered `disk` took over a minute if over a thousand slices rested on a few donors

**Fixed,** as far as the limit was ours. The time that an anchor needs to read is inherent.

**Found by** a review of the promises, which had made an exception of it.

**How it showed.** With one other holder, a donor could not delete more than about 1,100 slices or 2.3 GB in its minute.

**Cause.** A donor that was a witness read 512 slices at once for one network, and then 10 slices or 20 MB a second, whoever asked.

**Fix.** [A trusted donor gets an allowance that counts bytes](retired-room-slows-repair.md). One anchor now allows it about 140,000 slices or 35 GB in the first minute. A seed allows any other donor 8,700 slices, since their proofs bypass its upload queue.

**What no fix can remove.** A deletion needs an anchor that has just read all of the slice, since [only reading tells a sound copy from a rotten one](1.5-witness-with-rotten-files.md). Any byte that it skips may be the rotten one.
So freeing B bytes takes at least B over the anchors' combined speed, which is four minutes for 50 GB on one disk that reads 200 MB a second. The promise now names that pace, and not a minute for any size.

**Cost.** That of the larger allowance.

**Test.** `TestAWitnessKeepsUpWithALoweredCap`, which asks a real donor and a real seed, `TestAWitnessReadsMoreForATrustedDonorThanForAStranger`, `TestHowManySmallSlicesOneWitnessProvesWithinARepairsBound`.
