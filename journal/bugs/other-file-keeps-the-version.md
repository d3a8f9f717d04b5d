# Under `serve --file`, other weights of the same size and time answered under the old version

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** After a restart with another fine-tune, a request for the old `m@VERSION` got the new file's reply. Nix and some container images give every file one time.

**Cause.** The version was a hash of the files' sizes and times alone.

**Fix.** It also covers each file's header, and the first 4 kB of every tensor.

**Considered and rejected.** Hashing all of the weights, which takes minutes at each start. The inode's number or change time, which a copy or a new container changes although the weights are the same.

**Cost.** One small read for each tensor at the start, and every such version changes once. Files of one size and time that differ only later in their tensors still share a version.

**Test.** `TestFilesOfOneSizeAndTimeHaveDifferentVersions`.
