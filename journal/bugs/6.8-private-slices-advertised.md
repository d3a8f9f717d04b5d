# Slices that a private chat fetched again were advertised at the next start

**Fixed.**

**Found by** an outside test of security.

**How it showed.** After `pull --all`, `serve --private`, `rm` and one chat, a plain `serve` told the tracker exactly what that chat had used.

**Cause.** Nothing took a deleted slice off the list of those that the chatter had before it became private.

**Fix.** A private chatter strikes a slice off that list, durably, before it stores the slice again.

**Cost.** One more sync for each such slice.

**Test.** `TestASliceThatIsFetchedAgainInPrivateIsPrivate`.
