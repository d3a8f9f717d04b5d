# A new conversation that waits out an outage downloads the replaced version, and is answered by it

**Fixed.**

**Found by** an outside test.

**Promises.** B7 (a new conversation gets the newest version), B8 (a replaced version answers to its bare name only when no tracker can be reached) and A12.
The request did arrive while no tracker was in reach, and the answer says that it is replaced, so a lenient reading of B8 allows it. But every weight and word came after the tracker was back, and **82c33128 gives the new version**.

**How it shows.** `serve` knows a model's manifest, and has none of its weights. It is cut off for 15 s, and the operator replaces the model meanwhile. A new conversation waits for the link.
The node then hears of the replacement, fetches 31 of the 33 slices that it needs of the old version, and answers `{"retired": "replaced", "confirmed": true}`. The conversation is now bound to the old version.
With a real model that is gigabytes of the wrong version. The text was not compared with the full file's.

In one run of wiped-chatter-calls-a-current-version-unpublished with `--old`, a restored folder did the same, and its answer had `confirmed: false` and no `retired`.

**Cause,** from reading. `resolver.choose` (internal/node/chatter/version.go) picks the version after a few seconds with no tracker. Another is tried only if that one's weights cannot be had.
A seed now uploads replaced versions, so that fetch succeeds. (82c33128 may do the same where donors have the old version; that was not tried.)

**Fix.** A choice of version notes its grounds: the catalogue, and whether a tracker or a seed is in touch (internal/node/chatter/choice.go). If those change before the first token, and the version is then replaced or disowned, the reply is cancelled and the choice is made again. The first token itself checks once more, so no poll can be too late.
Watching the catalogue alone would have missed a second case: a version that is known to be replaced, is chosen as a last resort, and gets its weights when the swarm is back.
A token can still come before the catalogue, which B8 allows. A conversation that is continued, or that names a version, is not moved.

**Runs.** It showed in 2 of 2 on dd2982e7, and the control held. 82c33128 held in 1 of 1.

**Test.** `TestANewConversationThatWaitsGetsTheReplacement`, `TestAReplacedVersionIsALastResortOnlyUntilATrackerIsBack`, and the script of this name.
