# After the server's tracker was given a new address, invites still had the seed's old one

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With the tracker down, a newcomer failed beside a running seed.

**Cause.** `trackers --add` changed only the charter.

**Fix.** A seed that was beside a tracker which has moved signs its new address when it starts, if it runs with that tracker or listens at the new place. A first fix moved it in `trackers --add`, which was wrong for a seed that stays.

**Test.** `TestASeedIsListedBesideAMovedTrackerOnlyIfItMovesToo`.
