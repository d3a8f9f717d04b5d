# An `import --copy` that had no room evicted weights all the same

**Fixed.**

**Found by** a reading of the code, and then by a test.

**How it showed.** A pulled model lost two of its 66 slices to a copy of a larger model, which was refused.

**Cause.** If a file's size or header was not the published one, that header was fetched before the room was checked.

**Fix.** The room is reserved first.

**Cost.** A copy that is refused for another reason, such as a wrong file, has still fetched the header. Only the header can show that.

**Test.** `TestACopyThatHasNoRoomFetchesNoHeader`.
