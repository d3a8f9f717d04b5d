# A chat that began beside a paused uploader failed when that one's time was up

**Fixed.**

**Found by** an outside test with faults under load.

**How it showed.** The uploader was stopped for 7 s as another `run` began. That chat later failed with "the node is shutting down".

**Cause.** The step that ends the uploader overlooked a silent one. The next step waited for it patiently, and chatted through it.

**Fix.** A process that answers is asked what it is, and an uploader is then ended like any other.

**Cost.** One more call on the local socket.

**Test.** `TestAChatEndsAnUploaderThatWasSlowToAnswer`.
