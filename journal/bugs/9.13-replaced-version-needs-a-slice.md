# A conversation on a replaced version failed when it needed a new slice, although donors had that

**Fixed.**

**Found by** a recorded storm.

**How it showed.** The turn failed at once with `the operator has replaced or withdrawn its model`.

**Cause.** Trackers forgot who had the version, and nodes fetched only listed versions.

**Fix.** A tracker remembers some donors of each slice of the last four versions that have left its index, and a chat fetches a replaced version from them. A withdrawn or disowned version is still never fetched. If every tracker has restarted since, the chat asks the donors of the version's successor, 10 to 40 at a time, so in a large swarm it can still miss a rare slice. The turn also fails if the donors have given the room to other slices.

**Cost.** A chat whose replaced version nobody has now waits a quarter of its patience, 15 s by default, before it fails. A tracker keeps about 2 MB for each such version of 15,000 slices.

**Test.** `TestAReplacedVersionIsFetchedFromItsDonorsButAWithdrawnOneIsNot` and `TestAReplacedVersionIsFoundAfterTheTrackerHasRestarted`.
