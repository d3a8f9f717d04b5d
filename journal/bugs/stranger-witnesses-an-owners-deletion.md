# Where nobody is enrolled and the seed is away, `leave` or a lower `disk` can delete a last copy on a stranger's word

**Open.** No fix is possible that still gives owners their disks back.

**Found by** a review of [the fix for strangers](1.8-strangers-have-copies-evicted.md).

**How it showed.** A donor has the only real copy of a slice, and its owner leaves. A stranger takes the slice, proves it, and throws it away once the donor has deleted its own.

**Cause.** The one witness that an owner's deletion needs may be any donor, unless some are enrolled. A stranger cannot bring such a deletion about, and it loses nothing while a seed has the model.

**Fix.** Up to the deletion, that stranger does just what an honest heir does, so [no check tells them apart](../whom-to-trust.md). The only safe rule is to take no witness but a seed. Then no owner could lower `disk` or leave while the seed is away, or ever where a model has only a web server, however many copies there were. They would use `--force`, which asks nobody.

**Meanwhile.** Enrol your donors if the invite is public, and keep the model's own file.

**Test.** `TestWhereNobodyIsTrustedNoLastCopyIsShedOnAStrangersWord`, which is expected to fail.
