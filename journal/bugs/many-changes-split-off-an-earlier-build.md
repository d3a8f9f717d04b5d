# Many unconfirmed changes split off a node of an earlier build

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it shows.** A donor of 82c33128 is off from the 135th of 270 changes that no tracker confirms. It then refuses the newest catalogue, until the operator signs again after a confirmation.

**Cause.** Its stamp is in [a list that earlier builds do not read](../ancestors-reach-the-last-agreement.md). That fix caused this.

**Why it is open.** No fix was tried. Putting the old end in the second list instead would bring back a worse bug for those nodes: [a restored folder would silently undo their bans](many-changes-in-a-restored-folder-lift-a-ban.md). The seed could sign once more when such a catalogue is confirmed.

**Test.** The script `many-changes-split-off-an-earlier-build`.
