# Forced deletions and the last fixes, up to 312f05d7

## What held
- `force-deletes-what-it-has-just-proved`: no loss in 6 swarms. With `leave` or a lowered `disk` begun first, or the leaver stalled for a second, none in 6 more at the same sizes.
- `force-overlooks-unenrolled-donors`, `donors-still-churn-beside-full-mirrors` and, since 30dd8a4d, `busy-holders-link-moves-to-a-slower-relay`: one run each.
- The five scripts behind c1faf090 and the two behind f3398137: one run each.
- A private chat whose only holder is a housemate got the right reply in 16 s.
- No command hung.

## Leads
- If `leave` has just begun and another donor is then forced down to 20 or 30% of its slices, 2 to 11 of 802 are lost (4 swarms of 4). The command warns, but names 137 or 217. The survey seems not to see the leaver's remaining copies. No control or earlier build was run.
- From reading 56fe9116: one refused eviction stops moves off that donor for its whole session, for every model that some donor has whole. A repair that needs such a move may wait. Not tried.
- From reading: proofs given just before `Force` begins stay good for 30 s. A stall of one second did not show a loss.
- From reading c1faf090: beside 16 abandoned schemas, requests with a grammar are refused while other chats keep the engine busy. Not tried.
