# Whose word makes a repair a last copy's

**Decision, which stands.** A seed puts a repair ahead of chats only on a tracker's word, which names the donor and the slice. That word is good for each chunk once. Any other repair is sure of a quarter of the uplink, as before.

**Problem.** [The seed's rule for slices with no copy](absent-donors.md) believed any ask that called itself a repair and named no other source. It held only for chunks that the seed had not sent lately, which looked like a bound.
It was none, since a seed does not record what it sends to a private peer. The rule also failed the other way: once anybody had fetched a slice, its real repair lost its place.

**Options.**

- Once for each slice, by the seed's own count. Not built: a model of 300 GB then gives a liar seven hours of a 100 Mbit/s seed, and it can use up the claims of real repairs.
- The seed looks up the slice's holders. Not built: at a launch no slice has any, and each false claim would cost a lookup.
- **The tracker tells its seeds,** in each round of planning, which of its orders are for slices that have lost every counted copy. It keeps no state for that, so a seed that restarts hears within a round. Fetches that a donor reports by itself are left out.

The first two rows are real nodes on loopback, two runs each, in the scenes of `test/hostile/lastcopy_test.go`. The last is one simulation:

    kestrel-lab sim scenarios/outage-half.yaml --set placement.ample=8,placement.keepssurplus=true --until 240

| | the requester's word | the tracker's |
|---|---|---|
| a private liar's share, beside a chat with other sources | 95% and 98% | 22% and 22% |
| chunks to a chat that fetches everything, while 328 are restored | 1,162 and 1,258 | 221 and 157 |
| 50 slices with no copy all have one | 126 s | 117 s |

The liar was over 90% because the share is reckoned over 20 s, and the chat had begun first.

**What this does not stop.** Where nobody is enrolled, strangers who hold every copy of a slice can lose it on purpose, and one of them may be ordered to restore it.
And while a real restoration is asked for, a chat that falsely says that it has no other source goes ahead of those that have one, within the limits of [fair shares](fair-shares.md).
