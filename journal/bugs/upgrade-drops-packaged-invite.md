# After the upgrade, a packaged donor dropped the working invite in its defaults for an old one that `join` had saved

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The old invite had been revoked, so the donor was shut out.

**Cause.** The fix that lets `kestrel join` outrank the defaults applied to invites that were saved before it, too.

**Fix.** Only an invite that this version has saved does. It leaves the empty file `invite-chosen` to say so.

**Test.** `TestJoinOutranksASavedInviteAndWarnsOfTheVariable`.
