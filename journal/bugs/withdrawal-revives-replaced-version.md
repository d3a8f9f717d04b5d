# After a withdrawal, a version that had been replaced answered to the bare name

**Fixed.**

**Found by** an outside storm.

**How it showed.** A machine had all of one version, and part of the one that replaced it. Once the name was withdrawn, a new conversation got the older version whenever the newer lacked a slice, although a tracker was in reach.

**Cause.** A version counted as replaced only while its name was listed.

**Fix.** It also counts so if this machine has a newer one that can start. The chat then fails, and its error names the version that is complete.

**Test.** `TestAWithdrawalDoesNotBringBackAReplacedVersion`
