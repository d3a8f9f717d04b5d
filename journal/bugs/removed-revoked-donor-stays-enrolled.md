# `enrol --remove` on a revoked donor succeeds, but can leave it on the list

**Open.**

**Found by** an outside check of the last fixes.

**How it shows.** The operator removes a revoked id, and then an invite that was enrolled before it. The id is still listed as enrolled. It has no trust, but `enrol --everyone` is refused until it is removed again.

**Cause.** [Its place on the list keeps that donor out](unenrolling-lets-a-revoked-donor-back.md). That fix caused this, and stays because the old bug undid a revocation.

**Why it is open.** No fix was tried. The catalogue should say which invites a revocation covers, and not leave that to the order of a list.

**Test.** The script `followups/removed-revoked-donor-stays-enrolled`.
