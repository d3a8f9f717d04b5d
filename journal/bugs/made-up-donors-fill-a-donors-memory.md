# While no tracker answered, one network made a donor grow to 750 MB

**Fixed.**

**Found by** an outside test of links and hostile members.

**How it showed.** It paid 30 visits a second under new names. Each listed no slice, but 4,096 unwanted models and a full share.

**Cause.** The roster counted a member as 4 kB and its slices, and left out those two lists, of 45 kB.

**Fix.** An account keeps only the listed models, and the roster counts all of its lists, in bytes.

**Cost.** None.

**Test.** `TestEveryListOfAnAccountCountsAgainstTheRoster`.
