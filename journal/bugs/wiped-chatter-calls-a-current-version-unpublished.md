# During a short outage, a chatter with an empty or old disk says that the current version is no longer published

**Fixed.**

**Found by** an outside test.

**Promises.** A12 (catch up before answering), A11 and E1 (an outage shorter than `--patience` fails no turn), B12, B9 and N8.

**How it shows.** `serve` comes back with an empty folder while the tracker is cut off for 25 s. A conversation goes on as `m~VERSION`, which is the swarm's current version.
After 4 s it gets 404: "this conversation's version of the model is no longer published or on this machine, and a conversation cannot change versions, so start a new one".
That is false, and clients do not retry a 404. `m` and `m@VERSION`, sent at the same moment, wait 26 s and are answered.

With `--old` the folder is a backup from before that version. Then `m@VERSION` gets a 404 after 4 s as well ("this machine has no such version"). That is the name which docs/known-issues.md tells such a client to send.
No data is lost and no text is wrong.

**Cause,** from reading internal/node/chatter/version.go. `Inventory.Freshen` gives up after a few seconds, and its callers then take the catalogue that they have, or none, for the swarm's.
`resume` refuses whatever that catalogue does not list. `namedVersion` waits only if there is no catalogue at all.

**Fix.** Both ask `resolver.fetchIfListed`, which denies a version only on a catalogue that a tracker has confirmed. Otherwise it waits out `--patience`, and fails with `no reachable holder`, which is a 503. A paused machine fails so at once.
The price is that a mistyped version takes a minute to fail during an outage.
A conversation that goes on with the listed version on a wiped machine is now bound to it from the start. It used to count as new, and could have been moved to another.

**Runs.** First seen in storm 12102, as "B12: gave up early". On dd2982e7 it showed in 2 of 2 runs, and in 1 of 1 with `--old`. Both controls held. It showed on 82c33128 too (one run, empty disk).

**Test.** `TestOnlyAConfirmedCatalogueDeniesAVersion`, `TestAWipedChatterGoesOnWithTheCurrentVersionAfterAnOutage`, and the script of this name.
