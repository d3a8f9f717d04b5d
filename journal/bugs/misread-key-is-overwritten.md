# One misreading of a donor's key destroyed it

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** One byte of one read of `identity.key` came wrong. The donor wrote a new key over the sound one, and none of its copies counted until it was enrolled again.

**Cause.** A volunteer replaced its key at the first failure to parse it.

**Fix.** The key is read a second time. If that fails too, the node runs on a key in `identity.substitute`, and leaves the file. It has its own identity back at the first start at which that reads right.

**Cost.** A key that is really damaged stays on the disk.

**Test.** `TestAKeyThatReadsWrongForAWhileIsNotReplaced`
