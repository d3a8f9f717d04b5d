# Under a crowd, half of a new model had no donor copy after 400 s

**Closed.** It still happens, and breaks no promise.

**Found by** a run of the lab, on older code.

**How it showed.** Losing the seed at that time would have lost those slices, unless the operator still had the file. `status` said truly that they had no copy.

**Cause.** Every slice must leave the seed once. For the 85 GB of `launch-small` that takes 680 s at 1 Gbit/s, so two fifths can have no copy after 400 s whatever is done. A crowd makes it slower, since first copies are promised only 3% of the seed's uplink.

**Fix.** Ordering first copies as repairs, which get a quarter, was tried in the simulation of `launch-small`, once.

| first copies are | slices of 4,000 with a donor's copy at 120 s | at 200 s | chats' mean excess |
|---|---|---|---|
| extra copies, as now | 190 | 599 | 7.4 s |
| repairs | 364 | 663 | 7.8 s |
| all that the seed sends, which is the limit | 704 | 1,174 | |

The gain is nearly gone once the crowd has passed, and [a new model would again compete with real repairs](7.3-new-model-blocks-repair.md), so it was left out. [Slow donors](slow-donors-hold-the-seed.md) no longer add to the delay.

**Why it is no breach.** The bound on repair covers slices that have had three copies, and nothing promises how soon a new model gets them. What is promised holds meanwhile. Donors' room goes to the slices with the fewest copies, `status` counts only copies that exist, and it calls a model ready to announce only at three. Nothing is lost with the seed either, since the operator's file is part of the backup that the guide asks for.

**Test.** `TestOnlyATrackerThatHasCaughtUpSaysThatAModelIsReady` and `TestCopiesAreEvenAndNoneIsWasted`. `kestrel-lab sim scenarios/launch-small.yaml` shows that the seed is full throughout.
