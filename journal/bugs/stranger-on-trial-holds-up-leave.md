# A stranger who never finishes its trial can keep `leave` waiting while chats use the leaver

**Open.**

**Found by** an outside test of the fixes to copies.

**How it showed.** Donors were enrolled, and a stranger took a new name every 40 s. `leave` was still waiting after 171 s, though no donor could have taken its slices.

**Cause.** Any new donor with a trial is taken for an heir, even if it is not enrolled, or is late. `leave` gives up only after 90 s in which it sends nothing.

**Fix.** None has been tried yet. `endsProbation` should ask both of those things.

**Meanwhile.** Ban the stranger's network, or wait until nobody is chatting. Nothing is deleted meanwhile.

**Test.** `TestALeavingDonorDoesNotWaitForANewDonorThatCannotCount`, which is expected to fail.
