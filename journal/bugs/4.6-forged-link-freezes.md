# One forged link made a machine ignore every later catalogue

**Fixed.**

**Found by** an outside test of security.

**How it showed.** After `kestrel run LINK` with a raised epoch, chats went on answering from a replaced model, and said nothing.

**Cause.** An invite's epoch is not signed, yet it was saved unchecked, and a node ignores every catalogue below it.

**Fix.** An invite is saved only once a signed catalogue of at least its epoch has been seen. See [the stale invite](2.14-stale-invite-displaces.md), which had the same cause.

**Test.** `TestAStaleOrForgedInviteDisplacesNothing`.
