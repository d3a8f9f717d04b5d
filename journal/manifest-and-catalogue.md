# A manifest of rules, and a catalogue that carries its own history

**Decision.** A manifest has one hash for each slice and one rule for each layer, and every catalogue carries the proof of its own signing key.
This stands, except that [a root key](operator-remedies.md) now authorises each signing key, in place of the chain of handovers described here.

## The problem

Every chatter fetches a manifest before its first slice, and every volunteer keeps one in memory. The target model has 15,000 slices of 82 chunks, and a node has 22 MB in all.

## What goes in the manifest

These sizes are arithmetic, not measurements.

| option | bytes | from a 20 Mbit/s uplink |
|---|---|---|
| every chunk's hash | 39 MB | 16 s |
| each slice's hash and its three extents | 1.2 MB | 0.5 s |
| **each slice's hash, and a rule for each layer** | **0.49 MB** | **0.2 s** |

Chunks' hashes travel with their slice instead: 2.6 kB, checked against the slice's name. The parsed manifest points into its own raw bytes, so passing it on costs no second copy, and
looking up a hash uses a sorted index of 4 bytes a slice.

The dense slices are not listed at all. They are whatever the experts leave over, in order. Listing dense *tensors* was the first idea, and would have needed cases for padding, for the headers
of later parts, and for tensors larger than a slice. As the complement, "the slices rebuild the file" holds by construction, and a fuzz test checks that every manifest that parses tiles its files exactly.

Experts' biases stay dense. llama.cpp adds them in an operation of their own, and in gpt-oss they are 0.3% of an expert.

## Changing the key

| option | why not |
|---|---|
| each catalogue names the next key | a node that missed that version is stranded, unless someone keeps and serves every version |
| TUF | solves it, with four roles, expiry dates and a file for each root version; a chat must work with no clock and no network |
| **every catalogue carries all the handovers** | about 450 bytes for each rotation |

A node checks a catalogue against the newest key that it has seen, and not only the invite's. Otherwise a key that was retired because it was stolen could sign a higher version, or a
rival handover. `TestANodeThatMissedVersionsFollowsKeysAndTrackers` tries both.

## A wrong guess

The first library pooled a tracker's addresses from the invite and the catalogue (c60e9f3), since it could not tell which was newer. That left a node whose trackers had all been *replaced* ignoring
the very invite that should have rescued it. Trusting the invite's trackers for ever would have made a retired tracker immortal. So both now say in which version their trackers last changed, and the newer wins.
