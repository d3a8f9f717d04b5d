# A pull just after `publish --staged` got the earlier staged version

**Fixed.**

**Found by** an outside test of a record of clients' requests.

**How it showed.** 6 of 8 pulls failed, or kept the wrong version.

**Cause.** The command waited for the swarm to hear of the released models only.

**Fix.** It waits for the staged ones too.

**Cost.** None.

**Test.** Only the outside script shows it: `pull-after-staging-gets-the-earlier-version`.
