# A server that is restored on its second tracker's machine confirms nothing

**Open.**

**Found by** an outside test of the fixes.

**Class.** Availability. A regression: ed313c81 confirms within 30 s.

**Promise.** With the operator's tracker and seed up, the catalogue is confirmed.

**Trigger.** The server dies. The operator restores operator/ on the machine of the second tracker, and starts `host` there. The seed has a new key and address. Three donors, none enrolled.

**How it shows.** No reply is confirmed in 170 s, and /healthz has no problem.

**Control.** After `kestrel seeds --remove` of the dead seed, replies are confirmed. Nothing tells the operator to run that.

**Cause.** `isOperatorsSeed` (tracker/confirm.go) knows only the first seed and the first tracker, and both are the dead server's.

**Suggested fix.** Have `host` name the remedy when its own seed does not count as the operator's.

**Test.** The script of this name in `test/outside/open` is expected to fail.
