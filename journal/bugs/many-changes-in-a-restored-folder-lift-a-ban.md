# Many changes in a restored folder silently lifted a ban, and brought back a replaced model

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After a restore, a script enrolled 270 donors before `host` was started. Donors took that catalogue, and nothing said that it was behind.

**Cause.** The changes pushed the backup's stamp off the list of ancestors, and nodes assume descent from anything older than the list.

**Fix.** The list keeps its old end until a tracker has confirmed a later version. See [how a catalogue shows its descent](../ancestors-reach-the-last-agreement.md).

**Cost.** `history/provenance.json` has one more field.

**Test.** `TestNoNumberOfChangesMakesAnOldFolderPassForTheSwarmsDescendant`, and the script `many-changes-in-a-restored-folder-lift-a-ban`.
