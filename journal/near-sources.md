# Sharing a stop among near sources

**Decision.** The time that the scheduler allows for delays on the way is at most two round trips, and a near source's first burst does not count as its rate. This stands.
It changes nothing where round trips are over 50 ms. With it, the target's 200th worst turn at 400 s was 58.4 s, which is no loss.

## The problem

[`make hostile`](hostile-bars.md) missed its bar for seven attacks that ask for no weights. We timed the same swarm with no load at all, and its chats took as long: 1.3 to 1.6 s. So no attack was to blame.
Such a chat needs 420 kB of three donors that send 200 kB/s each, and computes for 0.4 s. It could end in about 0.8 s. A trace of every ask showed three faults.

1. **A whole layer went to one donor, while two were idle.** A source may end its part of a wait 0.1 s after the others. Here a stop takes 13 ms, and a layer 90.
2. **A capped donor seemed many times as fast as it was.** After a pause it sends a twentieth of a second's worth at once. Each such burst raised its measured rate further.
3. **The chat guessed at the whole model,** 740 kB in all. A guess is priced as if it saved a stop of 80 ms more than a round trip. Each miss then waited behind a guess's batch, and found the donor's burst used up.

A chat beside four busy networks is quicker, presumably since those upload without a cap. That is the time by which the bar is set.

## Options

Each figure is the mean of eight chats in that swarm, with no load, on a busy machine. Like runs differ by about 0.1 s.

| | seconds | kB |
|---|--:|--:|
| before | 1.45 to 1.6 | 740 |
| no guesses at all | 1.87 | 420 |
| a slack of 20 ms, alone | 1.55 | 740 |
| short batches for guesses, alone | 1.52 | 705 |
| no guesses, no slack, and a downlink that has never been full taken for 2.5 times its peak | 1.32 | 425 |
| that, and no rate above the advertised uplink | 0.97 | 420 |
| the slack and a stop's cost bounded by round trips, with that hopeful downlink | 1.23 | 480 |
| **the slack and a stop's cost bounded by round trips, and no rate above the advertised uplink** | **1.1 to 1.2** | **480** |

No change gains much by itself: each of the faults alone is enough to leave two donors idle, or to fill them with guesses.

## What failed

- **Bounding every source's rate by its advertised uplink** cost `home-links` 3% of its mean excess, over 14 simulated seeds. Probably a donor that has never been busy advertises too little, and is then found out later.
  So the bound applies only under 5 ms. With the other two changes alone, eight of ten seeds gave the same p99 as before, and the mean was 34.8 s in both.
- **The hopeful downlink** shares a stop evenly between two sources at 40 ms too. If one then falls silent, the stop takes 330 ms where the other alone needs 240. It gained nothing in `stops` or `flat-machines`.

## What stands in the way

A downlink that has never been full is known only by what its sources have given it. So two donors can seem enough, and the third is dialled late: after 0.35 s, in one slow chat that we traced.
