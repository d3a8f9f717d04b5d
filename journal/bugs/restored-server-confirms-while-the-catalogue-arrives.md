# A restored server confirmed a replaced version while its donors were still sending the newer catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Twelve donors all sent 125 kB over 70 kbit/s. From 52 s after the restore, a newcomer got the replaced version as confirmed.

**Cause.** The tracker compared only its seeds' versions with its own. A donor that had named a higher version in its Hello even counted as a witness for the old one.

**Fix.** A tracker confirms nothing while a network owes it a catalogue that it has claimed. [When a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md) has the rule, and its bounds.

**Cost.** A member that lies can keep replies marked unconfirmed for 195 s, once for each network and version. The catalogues still all arrive at once, and unpacked.

**Test.** `TestNothingIsConfirmedWhileANewerCatalogueMayBeArriving`.
