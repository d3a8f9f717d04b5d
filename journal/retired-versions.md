# How a catalogue says what has been withdrawn

**Decision.** The catalogue names its last 256 retired versions by hash, and marks the withdrawn ones. A join takes the union, less the withdrawals that a later `publish` took back. This stands.

**Problem.** A conversation may go on fetching a replaced version, and never a withdrawn one. Once a name had been used again, one number told them apart: the catalogue's version at the reuse.
The two sides of a fork count their versions apart, so three fixes in turn moved that number, and each was wrong for one side. The last is [this bug](bugs/restored-branch-calls-withdrawn-replaced.md).

| option | why, or why not |
|---|---|
| raise the number at a join | it withdrew versions that the swarm had only replaced |
| leave it | it revived a withdrawn version on the nodes that had followed the restored folder |
| list only the withdrawn hashes | to withdraw a name withdraws its earlier versions too, and a restored folder does not know those. The catalogue must carry them |
| a plain union | a withdrawal from before the fork comes back although one side has published that version again. `TestALaterPublishOverridesAWithdrawalOnEitherSideOfAJoin` has the case |
| **list every retired version, with the withdrawal that covers it** | a join compares each withdrawal with the catalogue at which the sides parted. The same one on one side, and none on the other, has been taken back |

**The number stays,** as the answer for a version that the list does not name: one that an earlier build retired without a record, or one that is more than 256 retirements old. Volunteers who run 9144a3cb go on reading it too.
A folder of 9144a3cb gets its list at its next change, from `names.json`.
If that build signed the catalogue at which two sides parted, a join makes a list for that too, from the history. At first it had none, and random forks showed two faults: an old withdrawal looked new, and undid a later `publish`; and a name that the swarm had withdrawn kept its earlier versions as replaced.

**Size.** An entry is about 160 bytes when signed, so the list is 41 kB at most. A full catalogue drops the oldest entries before it refuses a ban.

**Room to grow.** An entry is an object, so it can gain a field. Readers accept more than 256. A version that is not offered yet needs its sizes too, so it belongs in a list of whole entries beside `models`.

**A wrong guess.** We first removed withdrawn versions from both sides before merging the lists of models. A side that had merely not heard of a withdrawal then seemed to have withdrawn the name, which would have dropped the other side's successor. The winner is now chosen first, and checked afterwards.
