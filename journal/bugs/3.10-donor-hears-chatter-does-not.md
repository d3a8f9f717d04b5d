# A machine's chatter did not know what its donor had heard

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The thief's model answered to its bare name on a machine whose `donate` had the new key, and a volunteer who had donated throughout a move of the tracker could not chat.

**Cause.** The two nodes keep separate catalogues, and `donate` starts its chatter only at first use.

**Fix.** Each takes the other's saved catalogue when it starts, before it contacts anyone, and in one process they pass on every change.

**Test.** `TestAChatterKnowsWhatItsDonorHasHeard`.
