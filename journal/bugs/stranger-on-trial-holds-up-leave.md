# A stranger who never finishes its trial can keep `leave` waiting while chats use the leaver

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** Donors were enrolled, and a stranger took a new name every 40 s. `leave` was still waiting after 171 s, though no donor could have taken its slices.

**Cause.** Any new donor with a trial is taken for an heir, even if it is not enrolled, or is late. `leave` gives up only after 90 s in which it sends nothing.

**Fix.** A leaver waits for a new donor only if that could count.

Not waiting for a late trial either was undone, since an honest newcomer on a slow link is late too. So where nobody is enrolled, a stranger with new names is still taken for an heir, as any newcomer is.

**Test.** `TestALeavingDonorDoesNotWaitForANewDonorThatCannotCount`.
