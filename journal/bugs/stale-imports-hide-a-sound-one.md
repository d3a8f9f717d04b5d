# After `rm --withdrawn`, earlier imports of an overwritten file made every chat fail

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The user had downloaded five versions under one name, and imported each. After `rm --withdrawn`, chats failed with "the bytes do not match", although the file was sound.

**Cause.** The newest import of a slice is read first, and a read gives up after a few failures. The removal saved each old list afresh, which made those the newest.

**Fix.** A list has the time of its import, and keeps that when it is shortened.

**Test.** `TestAShortenedImportDoesNotComeBeforeALaterOne`.
