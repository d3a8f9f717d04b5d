# Two nodes whose `slices` led to one folder deleted each other's last copies

**Fixed.**

**Found by** an outside test of the core.

**How it showed.** Two donors' `slices` were links to the same folder on another drive. With the seed away, `leave` took the other donor's proof of the very file that it then deleted, and all 70 slices were lost. Where a machine's donor and chatter shared a folder, `rm` deleted the donated copies.

**Cause.** A node locked its own folder, and not the one that holds its slices.

**Fix.** A store locks that folder itself, and refuses one that another has locked, or that is also its own machine's other store. `leave --force` makes the same checks. Nodes of two data folders are told apart only while one of them runs, and not on Windows or on a disk that has no locks.

**Cost.** A machine that was set up so does not start until each node has a folder of its own. The error says that.

**Test.** `TestTwoStoresNeverShareAFolder`, `TestAForcedLeaveSparesAFolderThatAnotherDonorUses`.
