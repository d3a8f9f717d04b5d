# A paused node sent TCP data for most of a minute

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** A web server fell silent, and the owner paused 12 s later. Over 30 packets with requests left the machine, the last 44 s into the pause.

**Cause.** The node had closed those connections before the pause, in the ordinary way, so the system went on repeating their bytes.

**Fix.** A connection to a web server is reset if it is closed with a request unanswered. One to a peer is reset if the system has had three timeouts in a row.

**What was tried.** Resetting every peer that has not answered was weighed. It would cut off the end of a long message to a slow one.

**Cost.** Only Linux says the latter, so elsewhere a silent peer may still be sent repeats.

**Test.** `TestOnlyAConnectionWhoseRequestIsUnansweredIsReset`, `TestAConnectionToASilentPeerIsResetWhenItIsGivenUp`
