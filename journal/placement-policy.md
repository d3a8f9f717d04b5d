# How many copies: the floor is not enough

**Decision.** Trackers copy the rarest slices first, up to five copies, and then slowly make more. Three copies alone lost slices in every simulated month. This stands.

**The problem.** 15% of donors leave each hour. With the seed gone, a slice whose holders all die before it is repaired is lost for good.

    go test ./internal/tracker/placement -run TestChurn -v -timeout 0 -days 30 -seeds 20

That runs the real index and planner for 30 days: 15,000 slices of 21.3 MB; 600 donors of 5 to 50 GB on 20 Mbit/s uplinks, half of which chats are taken to use;
40% behind NAT; each that dies replaced by an empty one. Time moves in steps of 10 s, a death is noticed after 20 s, and a transfer draws on the uplinks of
the holders that its donor can reach. Punches never fail in it. A run of a tenth of a day is part of the tests.

| policy | seeds that lost a slice | slices lost, a seed | fewest copies | time with a slice below 3 | uplinks spent | copies at the end |
|---|---|---|---|---|---|---|
| random, at the same cost as ours | 20 of 20 | 2,189 | 0 | all 30 days | 7.0% | 7.9 |
| rarest first, to 3 | 20 of 20 | 13.5 | 0 | 21 days | 2.7% | 3.0 |
| rarest first, to 5 | 0 of 20 | 0 | 1 | 25 minutes | 4.4% | 5.0 |
| **to 5, then paced toward 12** | 0 of 20 | 0 | 3 | none | 7.0% | 7.9 |

Random placement and ours make the same number of copies; only where they go differs. Headroom of 5 meets the bar, but a slice did come down to its last copy. The
paced copies cost 2.6% more, keep every slice at the floor, and give a chat more uplinks to fetch from. On these uplinks the pace never gets to 12.

The rows are from the code as of cf38a54. The last was run again at 4fcafd3, with the same result.

## Decisions on the way

**One tracker gives the orders.** If donors were split among the trackers, each tracker would see the same missing copy and order it. So all donors follow the first
that is ready. Nothing depends on their agreeing; a split costs only spare copies.

**Windows instead of rates.** A fixed 8 slices in flight from the seed suits 1 Gbit/s, and by our reckoning would take minutes over a model on loopback. Every window
is a small constant plus what finished in the last second. An origin's window [has since changed](off-the-seed.md).

**A wrong guess: fewest first fills disks evenly.** The first test on sockets, six donors with room for 3.2 copies, came to rest with three slices at two copies. Donors
that had the manifest a second earlier had filled up, and the only room left was on donors that already held those slices. No eviction helps, as nothing has four copies.
The planner now shifts: the roomy donor copies another slice, chosen so that a full donor is outranked for it and can evict it. `TestFloorIsMetOnNearlyFullDisks` covers it.
At first it did so only below the floor. Then the demo once stayed at three copies with room for four: its last two donors had joined late, and already held the few slices that were short.
Six donors joining at random times did that for 3 draws of 800. It now shifts at any level that the disks can afford, and none of 8,000 did (`TestRoomOnASlicesOwnHoldersIsNotWasted`).

**Another: separate slots keep the order.** Repairs have slots of their own so as not to queue behind extra copies. But then extra copies did not queue behind repairs either: in
the middle of a fill, 8,352 slices had two copies while most others had four. Extra copies now wait while any repair does.

**A way to lose data.** Donors deleted whatever their catalogue did not list. A donor whose full disk had kept it from saving the newest catalogue would, after a
restart, have deleted the newest model. We found it by reading; `TestOldCatalogueDoesNotCondemnANewModel` loses 11 of 22 slices without the fix.
