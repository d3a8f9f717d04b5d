# `leave` succeeded while the swarm's only copy was an import on an unplugged drive

**Fixed.**

**Found by** an outside test of a volunteer's stored data and caps.

**How it showed.** `leave` said "Thank you" and removed the donor, so the copy did not count again when the drive came back.

**Cause.** The check for other copies went over the imports that the donor had just read. A file that could not be read was taken for no file.

**Fix.** The check covers every slice that the owner's lists of imports name. Choosing the swarms to leave no longer looks at the files either, which probably caused a wait of 76 s with four imports on a hung drive.
The sync of an import had no time limit, so a drive that hung just then held up `leave` and the donor's exit for good. It now has 30 s, and the file is tried again later.

**Cost.** An owner who has deleted the only copy on purpose must run `kestrel rm MODEL` first, or give `--force`. A private chatter's imports are still left out, since they were never served, and asking about them would reveal them.

**Test.** `TestALeaverDoesNotOverlookAnImportWhoseDriveIsAway`, `TestAnImportWhoseSyncHangsHoldsNothingUp`, and the script of this name.
