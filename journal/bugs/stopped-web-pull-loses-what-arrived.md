# Stopping a download from a web server lost what had come of the unfinished slices

**Found by** an outside test of the clients.

**How it showed.** A pull of a model with slices of 20 MB was stopped after 35 MB had come from its web server, and 20 MB were on the disk. That broke C4. The next pull fetched the rest again, and no finished slice was lost.

**Cause.** A web server sends no chunk hashes, and the manifest has only one hash for each slice. So the chunks cannot be checked until the slice is whole, or a peer has sent the hashes. They waited in memory, because the store took only verified bytes.

**Fix.** They now also wait in the slice's own `.part` file, with a checksum of each in place of the chunk hashes, and zeros for those that are missing. In the store's index that is an abandoned slice with no chunks.
So the cap, eviction, `rm` and the mark of a private chat apply with no code of their own, no read can find the bytes, and an earlier build takes the file for a damaged one and deletes it.
The chunks come back only into an assembly, which is verified when it is whole, or are checked one by one against a peer's hashes. If they turn out wrong, they are dropped, and the server is not blamed for what it sent in an earlier run.

A chunk is saved when it has waited for a second, so that a fast link writes nothing twice, or at once when the download stops. The same pull now leaves 33.7 MB of 35.0 on the disk. The rest is chunks that were only partly here.

Two other designs were considered, and not built. A folder of its own would have needed its own cap, `rm` and privacy. Having the seed serve a web model's chunk hashes would verify every chunk as it arrives, but only while the seed is up, and not for models that are already published.

**Test.** `TestAStoppedDownloadFromTheWebResumes`, `TestUnverifiedChunksOutlastARestartAndAreNeverRead`, `TestUnverifiedChunksKeepToTheCapAndGoFirst`.
