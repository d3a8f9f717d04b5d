# `publish` signed a mirror's damaged copy, although the mirror had stated the right hash

**Fixed.**

**Found by** an outside test of `publish` against mock hubs.

**How it showed.** A caching mirror served the file itself, and sent the hub's headers only in answer to HEAD. Its copy had 32 kB of zeros. The model was signed, and chats got wrong replies with status 200.

**Cause.** An answer of 200 to HEAD was dropped before its hash was noted. With no hash the file is read twice, and a damaged cache agrees with itself.

**Fix.** The hash of that answer counts too. A plain `ETag` of 64 digits is still not taken for a SHA-256, since a mirror may pass on a CDN's, which can be another kind of hash.

**Cost.** None. Such a mirror's file is now read once.

**Test.** `TestAHashThatIsStatedOnlyToHEADCounts`.
