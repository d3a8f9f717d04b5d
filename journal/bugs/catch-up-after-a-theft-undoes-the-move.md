# After a theft, `catch-up` sent a moved swarm back to its lost server

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `--keep swarm`, the only choice, signed the lost server's address.

**Cause.** It kept the trackers whose ids the folder had added, and a moved tracker keeps its id.

**Fix.** It also keeps an address that the folder has changed since the fork. Only the root key can have done that. A `--keep swarm` that is freely chosen still takes the swarm's addresses, as it says.

**Cost.** None.

**Test.** `TestCatchingUpWithATheftKeepsTheRestoredServersNewAddress`, and the script `catch-up-after-a-theft-undoes-the-move`.
