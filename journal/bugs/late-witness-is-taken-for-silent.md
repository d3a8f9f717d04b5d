# A witness that was only late was not asked again for a minute

**Fixed.**

**Found by** a chance failure of `TestEveryoneEvictingAtOnceLeavesTheFloor`, on a machine with a load of over 200.

**How it showed.** Some slices kept a fourth copy. It was seen once, and we did not reproduce it, so the cause is from reading.

**Cause.** A witness that takes 2 s is noted as silent until it answers. If another stood in, the eviction ended and cancelled the question, so it never could. After two such stalls too few witnesses were left.

**Fix.** The question outlasts the eviction, and a late answer clears the note.

**Tried.** Asking silent witnesses last, instead of never, would stall each eviction that needs one for 30 s.

**Cost.** One connection to a silent witness stays open for up to 30 s.

**Test.** `TestAWitnessThatWasOnlyLateIsAskedAgain`.
