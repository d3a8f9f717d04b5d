# A volunteer's hub mirror on their own network was never used

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With the hub blocked and `HF_ENDPOINT` at 192.168.1.5, the chat failed with "refusing to download".

**Cause.** The rule that keeps a swarm out of a volunteer's home judged every connection, also those that the owner had chosen.

**Fix.** A request to the mirror's own site is not judged, if it is for a file that is signed on the hub and did not begin at the signed address. Such requests have connections of their own, so a signed address cannot borrow one. Permitting the mirror's address outright would have let a catalogue name any path on it.

**Cost.** A catalogue can have the mirror asked for any file of the hub.

**Test.** `TestOnlyTheUserCanChooseAMirrorAtHome`.
