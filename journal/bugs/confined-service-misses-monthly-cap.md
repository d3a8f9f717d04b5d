# A confined service did not count what root's seed had sent toward the monthly cap

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Root installed a donor's service, and then ran a swarm from the same data folder. When the seed had used up the cap, the donor went on serving.

**Cause.** The seed and the tracker kept their counts beside their keys, in folders that only root could open. [The service now runs as another user](roots-service-reads-every-file.md), and passes over a count that it cannot read.

**Fix.** When root runs them in another user's data folder, they keep their counts at its top, where a new file is given to the folder's owner. The counts that earlier versions left are still added.

**Cost.** An earlier version does not see such a count, whether it runs beside that `host` or after going back.

**Test.** `TestTheOwnerOfADataFolderCanReadWhatRootsHostHasSent`. `TestAHostsCountOfTrafficOutlastsAnUpgrade` guards the other side.
