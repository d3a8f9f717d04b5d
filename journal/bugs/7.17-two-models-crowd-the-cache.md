# Two chats with two models stalled, and failed with `no room on this disk`

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** In a cache that was enough for either, turns took 15 to 25 s, and some failed.

**Cause.** Each chat sized its requests for the whole cache, and waited for room while it held its dense weights. Writing back a finished turn held all of that turn's slices while it waited.

**Fix.** One `pager.Room` admits a turn only when its dense weights and one expert fit beside the running turns. A chat that finds no room waits for the downloads that hold it, and then asks for less. Pulls and write-backs only claim slices, which a chat may evict.

**Cost.** Chats that do not fit together run one after the other.

**Test.** `TestAChatAsksForLessBesideAnotherModelsChat`, `TestChatsThatDoNotFitTogetherTakeTurns`.
