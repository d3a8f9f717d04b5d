# Cleaning the user's cache folder stopped offline chats with real models

**Fixed.**

**Found by** a review. A release was not affected, since it includes llama.cpp.

**How it showed.** After `engine install` and a deletion of the cache folder, llama.cpp counted as not installed.

**Cause.** The libraries were installed there, although they cannot be had again offline.

**Fix.** They go in `~/.local/state/kestrel`, or under `XDG_STATE_HOME`. Windows keeps its folder, which is no cache. Those that an earlier version installed are still found.
The data folder would have been the obvious place, but root would then load code that a service's user can write.

**Cost.** An earlier installation moves only when `engine install` is run again. A confined service then needs `service install` again to see the new folder.

**Test.** `TestTheLibrariesOutliveACleanedCacheAndAreFoundWhereTheyUsedToBe`
