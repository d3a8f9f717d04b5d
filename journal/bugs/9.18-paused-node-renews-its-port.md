# A paused node went on renewing its port mapping with the router

**Fixed.**

**Found by** a reading of the code.

**How it showed.** It sent the router a request every 30 s.

**Cause.** The mapping was kept for as long as the node ran.

**Fix.** It is kept only while the node is not paused, and is asked for again afterwards. A paused donor still stays over a lowered cap until it resumes, since it may delete nothing without a witness.

**Test.** `TestATaskOfTheHostEndsForAPause`
