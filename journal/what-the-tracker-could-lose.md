# What the tracker could lose

**Decision.** Nothing was removed from the tracker, its index, placement or a peer's client of it, which are 15,400 lines. Each mechanism that is large enough to matter keeps a promise or a measured gain. This stands until one of those is given up.

We read nearly all of that code to find 500 lines. Nothing exported is unused. These are the parts that could go whole, with the size of their own files, and what would go with them.

| mechanism | lines | what would be lost |
|---|--:|---|
| a second tracker orders what the first neglects, and the donor checks that | 510 | D20: beside an honest tracker, a lying one cannot stop repair |
| booking the last room, where nobody is trusted | 267 | [copies that only just fit](room-without-trust.md) would be stranded for good |
| sharing first copies by uplink | 117 | [a faster spread](passing-on.md) of a model that nobody chats with yet, and I20 |
| chatters keep to two of many trackers | 110 | E17, and any swarm of over 60,000 peers |
| lookups are answered during a plan | 113 | [the tail of lookups](tracker-tail-latency.md) at 50,000 peers |
| manifests in parts | 97 | a ban or a call would wait for minutes behind a manifest |
| an idle tracker plans seldom | 80 | [0.15 of a core](idle-tracker.md) with 750,000 slices |
| abandoned queries | 53 | [a quarter of what an overloaded tracker serves](abandoned-queries.md) |

The cheapest to give up are the two trackers of a chatter, since three carry the whole target, and the idle tracker's rest. Together they are under 250 lines with their callers.

Two merges would lose nothing, and save about 50 lines each. They were not tried. A stand-in could pass calls on with package `broker`, and the checks of another tracker's repairs and evictions could share one queue.
