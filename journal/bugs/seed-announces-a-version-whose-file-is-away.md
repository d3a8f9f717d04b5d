# The seed announced a replacement whose file it could not open, and new chats then failed

**Fixed,** for a swarm with one seed.

**Found by** an outside test of the operator's commands.

**How it showed.** A model was replaced while `host` was stopped, and `host` started before the new file's drive was mounted. New chats failed, although three donors had the earlier version.

**Cause.** The seed offered the folder's catalogue whether or not it could open the files.

**Fix.** The seed signs an interim catalogue that has every other change, but only if it can know that the swarm has never had the new version. All of these must hold:

| condition | without it |
|---|---|
| the catalogue lists no other seed | [another seed may have announced it](second-seed-undoes-a-replacement.md) |
| the operator's folder is no copy or backup | [the lost server may have](restored-seed-undoes-a-replacement.md) |
| the folder's `history/announced.json` lacks it | the seed's and the tracker's folders may have come back from an older disk |
| neither the seed nor a tracker that answers has a catalogue that lists it | a command may have sent it |

Only the models whose files are away wait, and not [the others](missing-file-holds-back-other-models.md).

Two fixes had failed. To hold the whole catalogue back also holds back bans. To sign an interim catalogue with none of those conditions undid confirmed replacements, which is worse than the bug.
We also weighed waiting for a tracker that has caught up. That delays bans by 25 s, never happens in a swarm without donors, and still rests on whichever donors are online.

**Cost.** While a version waits, the seed asks the trackers for their catalogues every 10 s, and each command that signs takes 6 s longer and says that the seed is out of reach.
With several seeds, or in a restored folder, the version is announced as before, and `/healthz` says that its file is missing.

**Test.** `TestTheSeedAnnouncesNoReplacementWhoseFileIsAway`, `TestOnlyTheReplacementWhoseFileIsAwayWaits`, `TestASeedHoldsBackNothingThatTheSwarmMayHaveHad`.
