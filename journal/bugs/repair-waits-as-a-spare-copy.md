# Under chats, a slice that was on order as a spare copy took up to six times the bound to be repaired

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** The only donor with room was fetching spare copies behind twelve chats when another died. The repair took 32 to 91 s, against a bound of 15.

**Cause.** The tracker stopped counting on that order, but its task still ruled the donor out. The donor would have ignored a second order too.

**Fix.** If no other donor can take the repair, the tracker orders the slice again as one. The donor then adds a fetch in the repair class, which shares the first one's download.

**Cost.** A donor of 82c33128 ignores the second order, so no donor is blamed for being late with one. A trial, and another tracker's order, are not raised.

**Test.** `TestASpareCopyOnOrderBecomesTheRepair`, `TestAnExtraCopyThatIsOrderedAgainIsFetchedAsARepair`, and the script of this name.
