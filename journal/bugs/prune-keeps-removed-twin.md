# `rm b` and then `rm --withdrawn` freed nothing if a withdrawn `a` was the same file

**Fixed.**

**Found by** reading the code.

**How it showed.** Each command kept the weights for the sake of the other name.

**Cause.** `rm --withdrawn` kept all that any listed model has, even one that the user had removed.

**Fix.** It leaves out the removed ones.

**Test.** `TestPruneFreesWhatOnlyARemovedModelShares`.
