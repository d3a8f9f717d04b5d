# A server that was rolled back to a snapshot confirmed a replaced version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Seconds after the start, a volunteer got the old version with `confirmed: true`.

**Cause.** The tracker took its own seed's word unless a file's time of change showed a restore.

**Fix.** It doubts the seed after every start but a swarm's first, and after a long pause. See [when a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md).

**Cost.** Replies are unconfirmed for 25 s to two minutes after a restart. Meanwhile each `run` waits 2 s for a confirmation, even with the whole model on disk, and so does one chat a minute in a `serve`. A tracker's "not yet" cannot end that wait, because a returning donor may bring a newer catalogue or the confirmation at any moment.

**Test.** `TestWhoseWordConfirmsTheCatalogueOfATrackerThatHasRestarted`, `TestATrackerThatWakesConfirmsNothingAtFirst`, `TestARestartedServerDoesNotTakeItsOwnWord`, and the script `rolled-back-server-confirms-a-replaced-version`.
