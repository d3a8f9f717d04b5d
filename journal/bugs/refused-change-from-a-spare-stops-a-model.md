# A refused change from a spare machine stops a model until `catch-up`

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it shows.** While the server is down, a model is replaced in a spare machine's stale folder. The server returns, and hands out neither version until `catch-up`, which `/healthz` and the chat's error ask for.

**Cause.** The server suspends what a rival has replaced, and [nothing can show it which side is the stale one](../which-side-of-a-fork-is-stale.md).

**What was tried.** The catalogue said whether a tracker had confirmed the folder that signed it. That mended this case, but handed out a replaced version in another, and was removed.

Two prototypes then tried to keep the change from getting out. [Neither was kept](../which-side-of-a-fork-is-stale.md#keeping-a-refused-change-from-getting-out).

82c33128 kept the model going, but [handed out retired versions](restored-server-hands-out-what-it-knows-is-withdrawn.md), which is worse.

**Test.** The scripts `refused-change-from-a-spare-stops-a-model`, `refused-change-in-the-first-folder-stops-a-model` and `refused-change-stops-a-model-at-the-second-tracker`.
