# The storm lacked several kinds of fault that outside tests had used to find bugs

**Fixed.**

**Found by** a review of the checks.

**How it showed.** No donor's files rotted or vanished while it ran, no fault of a donor or chatter lasted over 25 s, only the last turn was repeated offline, and repair was timed only on unlimited links.

**Cause.** The judge's bounds assume that every random fault is shorter than half a chat's patience, and that a damaged copy stops counting at once.

**Fix.** The random faults are as they were. Each of the others has a trial of its own after them, under the same load: all copies but one vanish or rot while the seed's file is away, nodes of every role stay away for 70 s, three donors leave at once and others halve their caps with the seed away, two donors die among slow links, users hang up, the operator restores an old backup, a manifest takes half a minute, and one user repeats every turn offline. A thorough storm fails if it has not tried them.

**Cost.** A storm takes about five minutes longer.

**Test.** `make check`, whose new trials are in `test/checker/losses.go`.
