# Nodes of an earlier build go on serving a donor that is revoked by its id

**Open.**

**Found by** an outside test of the fixes to the operator's commands.

**How it shows.** A donor from `enrol --present` is revoked, while a second tracker and another donor run 82c33128. It still fetches slices from them. Its copies do not count.

**Cause.** The revocation is in [a field that those builds ignore](revoked-present-donor-stays-in.md).

**What was tried.** Nothing but having the command name `ban ID`, which they obey. It does not ban by itself: the key does not give the id of a donor that is away, and a ban would [keep the donor out after a new invite](revoked-donor-cannot-return-with-a-new-invite.md).

**Test.** The script `earlier-builds-serve-a-revoked-donor`.
