# After a disk was rolled back to a snapshot, `rotate-key` let the tracker confirm a replaced version

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** The folder lacked a replacement that the swarm had. After a plain `rotate-key`, the swarm's catalogue counted as a retired key's. So the tracker would confirm its own, which listed the replaced version. Commands went on signing, and a plain `catch-up` refused to take the operator's own change.

**Cause.** The old key was retired without a tracker's word unless the folder looked restored. A snapshot keeps every file's time of change, so nothing on the machine shows a rollback.

**Fix.** Only the swarm can tell, so every rotation now needs the word of a tracker that has caught up before it retires the old key. We had thought that [a wrong guess](retired-key-stops-the-operator.md) cost only a warning.

**Cost.** While `host` is stopped, or the swarm has no donors, `rotate-key` gets no such word. It replaces the key all the same, and says that the old one is not retired.

**Test.** `TestARotationAfterARollbackRetiresNoneOfTheSwarmsChanges`.
