# In a restored folder, `release --when-ready` waited for ever

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The swarm had released the version already, and the command went on saying that it had no copies.

**Cause.** It compared the folder with the swarm only after the wait.

**Fix.** It compares them in each round.

**Cost.** It asks the trackers for their catalogues every 5 s while it waits.

**Test.** `TestAReleaseDoesNotWaitInAFolderThatIsBehind`, and the script `release-waits-for-ever-in-a-restored-folder`.
