# After a pause, `serve` started new conversations on a replaced version, and called it confirmed

**Fixed.**

**Found by** an outside check of a swarm under faults.

**How it showed.** `serve` was stopped for 45 s, during a release. Nine chats of nine, sent as it woke, got the old version.

**Cause.** A message that had waited in the socket was dated by when it was read.

**Fix.** A confirmation counts from when the node asked a question that the tracker has answered. See [when a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md).

**Cost.** An empty query in each of a chatter's heartbeats.

**Test.** `TestMessagesThatWaitedOutAPauseConfirmNothing`, and the script `woken-node-confirms-a-replaced-version`.
