# `rotate-key --stolen` did not disown what an earlier key had signed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a plain rotation, or a first `--stolen` in a restored folder, the thief's model still answered to its bare name.

**Cause.** A theft named only the keys that the folder could see, and the stolen one was not among them.

**Fix.** A theft has an epoch, and covers every catalogue before it. On a machine that has never heard from the swarm, `--stolen` refuses without `--force`, because its epoch may be too low to take effect.

**Cost.** The charter has a new field. Nodes of 0c4d4d6 disown only what the named keys signed.

**Test.** `TestATheftDisownsEveryEarlierKey`.
