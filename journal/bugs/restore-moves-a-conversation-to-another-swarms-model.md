# After a restore, a conversation went on with another swarm's model

**Fixed.**

**Found by** an outside comparison with 82c33128.

**How it showed.** A backup was made in one swarm, and a conversation then began in another that had a model of the same name. After the restore, its next turn got status 200 from the first swarm's model.

**Cause.** Only the present swarm's record was checked for [a gap](../gaps-in-the-record.md).

**Fix.** The same function checks every other record that has a mark, when it is first read.

**Cost.** For a week after that, made-up examples are refused if two of the swarms have different models of one name.

**Test.** `TestARestoreCastsDoubtOnAnotherSwarmsModel`.
