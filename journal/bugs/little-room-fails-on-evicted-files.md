# On a nearly full disk, or after `cache` was lowered, chats failed with "cannot read slice"

**Fixed.**

**Found by** an outside test of the engine.

**How it showed.** With room for about a dozen experts, a chat ended with `no such file or directory`, although the seed was up.

**Cause.** At load, the cap said that the whole model fits, so the child remembered where slices lay. It had a whole layer downloaded before it read any, each group evicting the last. It then tried all the stale places after every group, and counted each miss against the slice.

**Fix.** Each group is read before the next is asked for. A remembered place that fails is forgotten, and only a failure of a place that the parent has just supplied counts. So the guess made at load now affects only speed, which also covers an imported file that goes away. See [how a chat waits for slices](../waiting-for-slices.md).

**Cost.** None. A slice is no longer downloaded twice in that case.

**Test.** `TestAChatOutlastsACacheThatIsLoweredUnderItsModel`, and the script `little-room-fails-on-evicted-files`.
