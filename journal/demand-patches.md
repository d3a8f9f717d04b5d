# Trackers at the peak of a release

**Decision.** A tracker keeps an entry in a model's list of demand until it is noticeably wrong, and sends a chatter only the entries that have changed.
A chat reports early only the uses that could be news. This stands. In one run each, p99 fell from 421 ms to 25, against a bar of 50. Killing the busiest tracker failed no lookup.

## The problem

The load test had a hot set of 300 slices. Real routing has none, so we counted what the real scheduler asks in a simulated release: 50 chatters, and a model of 22 GB.

| each chatter's queries | how many | items in each |
|---|---|---|
| lookups | 228 | 8 slices; 43% have one, and 15% have 32 |
| for neighbours | 38 | 15 peers |
| for demand | 401 | **4,376 slices** |

At 10,000 arrivals in 30 minutes, that is 10,000 slices looked up in a second, which is 0.3 of a core. But it is 10 million entries of demand in a second, or about 400 Mbit/s, all from the model's one tracker.
A chatter polls less often while the list stays the same, but each arrival changed the number of voters in every entry.

`lab/load/release.go` makes such a crowd: 3,000 donors, 10,000 chatters of 19 older models, 10,000 arrivals, and 400,000 slices. It skips to the last minutes of the half hour.
Each chat looks up, gains and uses 56% of the new model at the full speed of its downlink, and the product's own prefetcher polls for it.
The peers share their manifests, so the trackers send none, and two in five are behind NAT.

    load run -release -peers 23000 -slices 400000 -trackers 3 -kill -join 110s -for 35s -elapsed 26m30s

## Options

| option | verdict |
|---|---|
| The tracker tells chatters how long to wait, as BitTorrent's do | Not built. In a launch, followers must hear at once that a leader has reached another layer. |
| Spread a model's queries over the trackers | Not built. It gains a factor of two once one has died, and splits batches. |
| Encode the list once for everyone | Not built. The packets would remain. |
| **Keep entries that are nearly right, and send patches** | Chosen. |

An entry is exact up to 32 voters; the scheduler's forecast counts no more than 24. Beyond that it stays until its share is off by 1/32, or its voters have doubled or halved.
Patches alone gain nothing: with exact counts, the test of a thousand chats sends as many entries as whole lists have. With both it sends under a twentieth.
A list is named by a digest of its entries, so a tracker that does not know the name, as after a failover, sends the whole list.

## Results

These ran on one machine of 32 cores, with 4 for each tracker. There were 4,140 lookups and 1,070 calls a second.

| one run each | p50 | p99 | cores of the three | after the kill: p50 | p99 | failed |
|---|---|---|---|---|---|---|
| whole lists | 45 ms | 567 ms | 0.80, 2.83, 2.08 | 157 ms | 1,112 ms | 0 |
| patches | 2.9 ms | 80 ms | 0.68, 1.56, 0.56 | 3.2 ms | 262 ms | 0 |
| whole lists, at b053ae11 | 42 ms | 421 ms | 0.83, 2.93, 2.35 | 128 ms | 1,047 ms | 0 |
| patches, fewer early reports and a cheaper choice of audits, at 827ea37c | 2.8 ms | **25 ms** | 0.68, 1.48, 0.59 | 3.1 ms | 237 ms | 0 |

The first two had a profiler attached for 8 s, and 2,500 peers in each of the crowd's processes. The last two had no profiler, and 833 peers in each, whose garbage collections count as waits too.
So we cannot say how much of the step from 80 ms to 25 is the product's. No tracker used over 1.1 GB, and the whole machine used 32 GB.

In the old code, encoding was 23% of the trackers' time. The model's tracker was so late that a second one used 2.1 cores, we think on hedged queries.

After the kill, each peer's first lookup waits 200 ms before it goes to another tracker too. That is the p99 of those 35 s. In the last run it was back under 25 ms within 15 s.

## What it costs elsewhere

In the simulation of `launch-small` with no profile and seeds 71 to 79, the mean p99 excess was 20.8 s with exact counts, and 20.8 s with these. The single seeds differed by -0.8 to +1.0 s.
One run of a tenth of `release-night` gave 262 s and 264 s. The simulation reports uses by a rule of its own, so it does not show what the later reports cost. They apply only to a listed slice with 256 voters or more.
