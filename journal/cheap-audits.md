# Cheap audits, and rot found by reading

**Decision.** A tracker audits a donor with 24 samples of 1 KiB each, which finds slices that are absent. Donors find rotten slices themselves, by reading their copies. This stands.

**The problem.** A tracker asked each donor for one 256 KiB chunk every two minutes. A donor that lacked a tenth of its claims therefore counted for up to 88 minutes, and a copy
with one bad byte until the weekly scrub. In `rotten-copies`, where 5% of donors corrupt what they send and a tenth have rotting disks, the repair after a tenth die was unfinished after 540 s.

These are two problems. Sampling finds a slice that is absent. It does not find one bad byte in 21 MB: even a whole chunk sees it one time in 82.

## Absent slices

Catching a tenth 99 times in 100 takes 44 samples. Five minutes at 3 kB/s allow 900 kB, for all trackers together.

| a sample is | bytes | 48 of them, for three trackers |
|---|---|---|
| a chunk, with the slice's chunk hashes (before) | 265,000 | 127 kB/s |
| a 1 KiB leaf and its path, with the chunk hashes | 4,200, or 9,700 for a slice of 256 chunks | 2.0 to 4.7 kB/s |
| **a leaf and its path, with a path through the chunk hashes too** | 2,600 | 1.3 kB/s |
| the last 64 bytes of a leaf, with the hash state before them | 1,700 | a liar could pass with a sixth of the data |

Only the third was built; the others are arithmetic. A slice's name was already the BLAKE3 hash of BLAKE3 hashes, so both trees were there, and no format changed. The donor stores
nothing new: it reads the chunk and builds its tree, in 0.6 ms. The tracker checks a sample in 9 µs. An audit has 24 samples on one connection, every two minutes, so there are no more handshakes than before.

    go test ./internal/tracker -run '^$' -bench Audits -v

That starts 240 donors of real-size slices, which lose a tenth just after an audit, the worst moment. Theory gives 92.0% caught by the first audit and 99.4% by the second.

| run | caught after 150 s | after 300 s |
|---|---|---|
| first | 222 | 238 (99.2%) |
| second, on a busier machine, so that some had a head start of 30 s | 218 | 238 (99.2%) |

An audit is 63 kB, both ways together, which is 0.52 kB/s for each tracker before the handshake's few kilobytes. In the first run one suspect counted again for a while. Chance alone does that in one
such run in forty, and we did not find out whether this was chance.

With 24 samples, an audit often crosses an eviction. The donor then says "busy", and the tracker repeats the audit if the report of the eviction follows. That is believed eight times in a row, and no more.

## Rot

| a donor reads | cost |
|---|---|
| its copy of a slice that has just lost one, if fewer than six are left | rationed, because a tracker could ask for ever |
| all its slices when it finds a bad one | once for each finding |
| everything, weekly | now capped at 0.5 MB/s; the samples of audits add 0.05 MB/s for each tracker |

We first meant to read after every loss. With twelve copies of each slice and a death every 40 s, that comes to some 10 MB/s on every donor, for slices that are in no danger.

## The lab sees audits 250 times too dear

At `scale: 1000` a chunk is 262 bytes, less than a leaf, and each of those bytes costs 1,000 of the link. So a sample costs the lab what it did before, and 24 every two minutes would take
0.4 Mbit/s from each donor and 250 Mbit/s of a tracker's downlink in `launch-night`. Sending the leaf as a field would have hidden that cost from the meter, against the lab's rules. Instead a routine audit never reveals more than one
chunk's worth of weights: 24 samples with real chunks, one in the lab. To make up for it a new donor is vetted, with four full audits while it is idle, eight donors at a time.

    kestrel-lab run scenarios/rotten-copies.yaml --seed 101 --out out/rotten

| | seconds to repair |
|---|---|
| before | unfinished after 540 |
| seeds 10, 11 and 12 | 34, 24, 17 |
| seeds 10, 101 and 102, with donors' probation added | 15, 34, 12 |
| seed 10, without reading after a loss | 37 |
| seed 10, without vetting | unfinished after 300 |

No turn was wrong or failed. Three to five runs shared a 32-core machine.

We had guessed that reading after a loss would decide this scenario. It is the liars that do: vetting catches all six before the clock starts. Rot is found even without that rule, presumably because repairs
and chats read slices too, and one finding makes a donor read the rest. The rule stays, for slices that nobody reads. **In a scaled-down lab run, a donor that begins to lie after it was vetted is still
caught as slowly as before**; no scenario can express that yet.
