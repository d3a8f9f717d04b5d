# Where nobody was enrolled and the seed was away, `leave` or a lower `disk` could delete a last copy on a stranger's word

**Fixed.**

**Found by** a review of [the fix for strangers](1.8-strangers-have-copies-evicted.md).

**How it showed.** A donor had the only real copy of a slice, and its owner left. A stranger took the slice, proved it, and threw it away once the donor had deleted its own.

**Cause.** The one witness that an owner's deletion needed could be any donor, unless some were enrolled.

**Fix.** Up to the deletion, that stranger does just what an honest heir does, so no check tells them apart. [A deletion now needs an anchor](../whom-to-trust.md#every-deletion-needs-an-anchor): a seed, a trusted donor, or the model's web server.

We first called this unfixable, because no owner could then leave while the seed was away, or ever where a model has only a web server. The second half was wrong, since a web server can prove a slice by sending it.

**Cost.** While no anchor is in reach, an owner gets the disk back only with `--force`.

**Test.** `TestWhereNobodyIsTrustedNoLastCopyIsShedOnAStrangersWord`, `TestWithNoAnchorADonorKeepsItsFilesUntilOneReturns` and `TestLeaveWithNoAnchorHandsOnAndKeepsTheFilesUntilOneReturns`.
