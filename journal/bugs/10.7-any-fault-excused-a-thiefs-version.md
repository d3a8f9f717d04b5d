# Any fault on a chatter turned off the storm's checks on stolen and retired versions

**Fixed.**

**Found by** a review of the checks.

**How it showed.** Even packet loss excused an answer by a thief's model.

**Cause.** The excuse was meant for a restart on an older disk, but asked for any fault.

**Fix.** Only a restart is excused.

**Test.** `TestJudge`
