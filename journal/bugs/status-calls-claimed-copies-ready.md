# `status` called a model ready on copies that nobody had vouched for

**Fixed.**

**Found by** a review of the promises, which had made an exception of this case.

**How it showed.** Where nobody is enrolled, one stranger with no disk can pose as three donors. `status` showed "0 vouched for" in a second table, but its verdict was still "ready to announce".
The tracker's page and the public page said the same, `release --when-ready` gave no hint, and the help said that such a model survives the loss of its seed. The tracker's page also gave that verdict before the tracker had caught up.

**Cause.** Each verdict looked only at the number of copies.

**Fix.** "Ready" now needs donors that the operator has enrolled, or `enrol --everyone`. Otherwise the verdict is "copied, but not vouched for", and `release` says to keep the model's file. The JSON of `status` gains `copies_vouched_for`.

**Not done.** `least_copies` still counts the claims, and `release --when-ready` still ends on them. Otherwise the documented alert would always fire in such a swarm, and the release would wait for ever.

**Cost.** A script that looks for "ready to announce" in a swarm that trusts nobody must read `least_copies` instead.

**Test.** `TestNoModelIsCalledReadyOnCopiesThatNobodyHasVouchedFor`, `TestOnlyLiveDonorsCopiesCount`, `TestThePublicPage` and `TestTheTrackersPageFollowsTheCopies`.
