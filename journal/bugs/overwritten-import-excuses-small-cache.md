# A mistyped `cache` deleted a pulled model, if that had once been imported from a file that was since overwritten

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** `pull --all` found the imported file changed, and fetched everything. A later `config cache 50` was accepted, and deleted the only copy.

**Cause.** An imported slice counted as sound whenever its file existed, so each start took the cached slices for spares.

**Fix.** A list of imported slices has each file's size and time. A cached slice is a spare only while those are unchanged. A file that has been written is still read, since most of it may be sound, and `list` counts it until a read fails.

**Cost.** The lists that earlier versions saved have no sizes or times, so their files make no copy a spare until they are imported again.

**Test.** `TestAnOverwrittenImportMakesNoCopyASpare`.
