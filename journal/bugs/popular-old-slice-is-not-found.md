# A tracker named only the same 16 of the donors that had a retired slice

**Fixed.**

**Found by** reading the code, during an outside test of the swarm's core.

**How it showed.** In a test of the index, 20 of a slice's 36 former holders were never named. On the real programs, with 120 donors, a chat with the replaced version still worked.

**Cause.** Each answer began at the first of them. A retired slice now makes way down to one copy, which may be on any.

**Fix.** Each answer begins at a random one, so repeated lookups come to all, for a chat and for a donor that seeks a witness.

**Test.** `TestLookupsOfAReplacedVersionComeToEveryDonorThatHadIt`.
