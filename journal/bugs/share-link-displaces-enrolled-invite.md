# `run LINK` replaced a donor's enrolled invite with the link's

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Her copies stopped counting at her next start.

**Cause.** A named invite was kept only against the public one, and a share's link is a named invite too.

**Fix.** `run LINK` never replaces a ticket that works, and `join` keeps an enrolled one against one that is not. See [the related bug](2.14-stale-invite-displaces.md).

**Test.** `TestAStaleOrForgedInviteDisplacesNothing`.
