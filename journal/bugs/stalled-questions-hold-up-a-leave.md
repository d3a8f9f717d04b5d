# One member that read no answers held up a trusted donor's `leave`

**Fixed.**

**Found by** an outside test of links and hostile members.

**How it showed.** It asked the seed 40 questions a second, and left the answers unread. A leave of 469 slices took up to 58 s, instead of 3 s.

**Cause.** Every slice of an admitted question counted as the disk's backlog for up to 30 s, although nothing was being read for it.

**Fix.** A question that is blocked on its asker counts only against that asker's network.

**Tried.** A fixed share of the backlog for each network fails on paper, since one question may be a third of the whole. Not counting blocked questions at all would let one network pile up any amount, and release it together.

**Cost.** Networks that resume together can each add 4 s of reading at once.

**Test.** `TestQuestionsThatWaitForTheirAskerHoldUpOnlyItsNetwork`.
