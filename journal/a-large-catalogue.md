# A catalogue of thousands of models

**Decision, which stands.** The snapshot keeps only what every node needs. Profiles travel with manifests, large enrolments are endorsed in batches, and trackers send the rest compressed, and then only its changes.

## The problem

At 56a64e4b the catalogue refused the 19th large profile, the 257th model and the 3,201st invite, and one ban then cost 467 kB for each peer. Raising the limits alone would have sent each newcomer about 9 MB for 50,000 enrolments, and 7 kB for each large model's profile.

## What each change gains

The real programs ran on loopback, on two cores, with 2,000 synthetic models of 202 slices, each with a profile, and 50,001 enrolments. They were made with `publish` and `enrol --from`. Models of 20,000 slices would have made 40 million, a hundred times the target.

| change | without it | with it |
|---|---|---|
| one listed key for a batch of invites | 9 MB, by arithmetic | three mentions of one key |
| the profile's digest in the entry | 128 kB at most, for 18 models | 30 bytes a model; a chatter gets only its own model's profile |
| a compressed catalogue for newcomers | 540 to 600 kB | 137 kB |
| a `State` that repeats no list of models | 16 kB with every ban and every ping, by arithmetic | an idle chatter is sent 121 B in 10 s |
| not offering a tracker what it has just sent | a ban sends a peer 26 kB (three bans, ten peers) | 0.72 to 0.77 kB (seven bans), with headers and the idle traffic |
| a seed skips the manifests that it has, and a tracker indexes them in batches | a tracker fills an empty disk in 268 s | 61 s |
| a peer's inventories by model, in the tracker's index | a new donor got two manifests a second, behind the planner's lock | it has all, and its first slice, after 156 s |

Three newcomers in turn moved 347, 324 and 202 kB for a first token, weights included. In a swarm of that one model they moved 206, 192 and 67 kB. So the other 1,999 models cost about 70 bytes each, of which 40 are hashes, and the enrolments nothing.
That is 0.1 s of a 10 Mbit/s link, by arithmetic; it was not timed on packets. With one model, whose catalogue is sent whole, a ban takes 1.4 kB.

`enrol --from` takes 27 to 31 s for 50,000, mostly to save the tickets. Then `ban` takes 2.5 to 5 s, `invite --revoke` 4 s, and `publish` 4 to 5 s.

## The wrong guess

We took the 467 kB for a catalogue that was sent whole, though patches existed. It went the other way. A peer takes a new catalogue a moment before the `State` that follows it, saw that the tracker's last `State` was older, and uploaded all of it. The 26 kB were acknowledgements.

## Enrolments

| option | why not |
|---|---|
| A compact set in the catalogue. | Anybody can grind keys against it, so each needs about 10 bytes: 500 kB. |
| A list that chatters fetch later. | They would admit anybody meanwhile, and the tracker would still send it to each. |
| A certificate from the signing key. | It would end with `rotate-key`, and need rules of its own for forks and thefts. |
| **A batch's key, listed as one invite.** | Joins, generations and the answer to a theft already know what to do with an invite. |

An endorsed ticket goes by half of its own key and half of its batch's, so no message, index or proof had to grow. The first 256 enrolments stay listed, because protocol 14 refuses endorsed tickets, and listed ones must be read in any case.

The cost: whoever has a batch's key can make enrolled invites that no catalogue shows, so [it is now kept only in a crowded catalogue](bugs/stolen-keeps-a-thiefs-batch-invites.md). A restore loses the names of later invites, as before, but now also their list.

## What stands in the way

- A newcomer still gets every entry. Less would need proofs of inclusion, and every reader of the catalogue would have to tell "not listed" from "not fetched".
- Revocations are listed one by one, 3,200 at most, which is all that protocol 14 takes, and what fits beside the models and a theft. Revoking a whole batch frees its entries, and the error says so.
- A theft's charter lists every genuine version. Beyond about 500 models it does not fit the notice for peers that are shut out, so they get a short one, and distrust every version. A larger notice would be 490 kB at each redial of each revoked member, and hashes cut to 8 bytes could be ground against.
- A donor holds every manifest, and one with `--only` names all other models in each report.
- A member passes a catalogue of over 256 kB to a stand-in only if that asks, so news spreads more slowly with no tracker.
