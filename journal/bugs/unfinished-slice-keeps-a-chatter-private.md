# A slice that an ordinary chat left unfinished kept a chatter private

**Fixed.**

**Found by** `TestAPrivateChatStaysPrivate`, which failed once in CI. Its chat left an unfinished slice in 1 of 60 runs, and exactly that run stayed private.

**How it showed.** After an ordinary chat, one command with `--private` made a machine private until the model was removed, although that command had fetched nothing. Nothing leaked, but the machine shared no more.

**Cause.** The list of slices that are not private took only finished files, since the store told nobody when it continued an unfinished one. So a guess that was under way when a chat ended counted as a private chat's.
For the same reason, an offline chat that only finished such a slice from its donor's copy began no privacy.

**Fix.** The store calls `BeforeAdd` also before it continues a file, and the list takes every file. Deleting the unfinished files when privacy begins would have been shorter, but costs a resumed `pull` up to 64 slices.

After the fix, 2 of 200 runs left such a slice, and none stayed private.

**Tests.** `TestASliceThatAPublicChatLeftUnfinishedIsPrivateOnlyOnceItIsContinued` and `TestAnUnfinishedSliceIsNotContinuedUnnoticed`. The test that found it is unchanged.
