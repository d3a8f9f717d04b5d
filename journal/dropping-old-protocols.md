# Dropping old programs

**Decision, which stands.** The oldest protocol that a node talks to is that of the last release: 14, as 56a64e4b speaks it. Code whose only use was to run beside an earlier program is deleted.
Code that reads what an earlier program stored stays, even if only going back and upgrading again could have left it.

## From 9 to 14

The sections after this one tell of the step to 9, and of why we then stayed there. That reasoning missed a cost: six bugs of the next round existed only in mixed swarms, one of them lost data and one stayed open.
Each fix added a rule that every later change had to respect.

| what served protocols 9 to 13 | outcome |
|---|---|
| Thirteen optional endings of messages | Compulsory. The bytes are the same, so 56a64e4b notices nothing. |
| Three checks of a witness's version, and the version that each connection carried for them | Deleted. That also ends [a stalled repair](bugs/old-witnesses-stall-a-repair.md), whose cause was one of them. |
| A ban beside each revocation of a donor, and `donors.json`, which kept the ids for it | Deleted. An existing file is left alone. |
| Two orders for a catalogue's surplus ancestors, and hiding some from old readers | One order. |
| Reporting a thief whom only old nodes follow | Deleted. An old node that has the thief's catalogue takes the operator's once it is upgraded. |
| The storm's excuses for old donors, which could delete a damaged file or do without an anchor | Deleted, so the storm is stricter. It tells the two programs apart by their builds, since they may speak one protocol. |

We guessed that `Task.Raised` could go too, since its comment spoke of earlier builds. It also ends the order that it replaces, so only the comment went.

## The problem

Protocols 7 and 8 cost more than their four optional fields. Their donors prove only a kilobyte of a slice, so the tracker had two kinds of witness, and
[repair could stop](bugs/old-witnesses-stop-repair.md) where both met. Their trackers needed two holes in the rules for deleting: a catalogue with no ancestors allowed
[evictions on strangers' word](bugs/upgraded-donors-stop-repair.md), and a tracker that stated no digest was believed to have the donor's catalogue.

## What went, and what stayed

Each piece got one question, answered by reading: with no old program running anywhere, could some folder on a disk still reach it?

| piece | outcome |
|---|---|
| The optional fields, the old witnesses and both holes | Deleted. Closing the holes can only prevent deletions. |
| Asking a donor for [a slice that it has not announced](bugs/replaced-version-fetches-crawl.md), and exporting through a process that lacks a call | Deleted. 9144a3cb needs neither. |
| The line in `format-2` that [shows a visit by an earlier build](bugs/guest-evicts-a-turn-had-after-going-back.md) | No longer written. It is still read once, or a guest could evict what 9144a3cb would have spared. |
| [Stale marks of removal](bugs/rm-after-going-back-deletes-current.md), models with no owner's mark, and [two libraries](bugs/2.13-second-upgrade-hides-library.md) | Kept. They look like paths for going back, but the folders exist already, and would lose weights. |
| Checking that a witness says `Verified` | Kept. A proof without it is now a false one. |

The first attempt made all 13 fields that 9144a3cb sends compulsory. The storm passed, but two scripts that run cb4b95a failed. Nine of those fields were added while the protocol's number stayed at 9,
so such a build passed the handshake, and then got nothing, with no word of why. Those nine stayed optional for one more release. They are compulsory now, since no such build was ever released.

Three more guesses were wrong. A challenge with `Keeper` but not `Whole` was described as an old donor's, but a donor still sends one to test an order for a rescue.
Whole catalogues in place of patches still go to the operator's commands. And `WantsVersion` must still be sent, or a running 9144a3cb names no reply's version.

## Why protocol 9 stays

After 82c33128 we looked again for what serves only earlier programs. Beside the nine fields, there are a dozen checks for the end of a message, and one warning about the number of invites. No flag or alias is kept for compatibility.
Deleting those checks would shut out donors of 9144a3cb, which a swarm of 82c33128 may have, and would break the promise that such a swarm is upgraded node by node. Users would gain nothing.

`InParts` and `WantsVersion` looked deletable, and are not. 82c33128 acts on both, and a caller that wants no version still leaves the second out.

## The cost

A peer of protocol 8 or older is refused in the handshake, and its own program says to upgrade. `TestAProgramThatIsTooOldIsToldToUpgradeAndKeepsItsData` checks that with the real 0c4d4d6.

A visit to a build before 9144a3cb now goes unnoticed. A model that guests have chatted with, and that the owner used only during that visit, stays the guests' until the owner next uses it.

## The storm

`make check` begins on 9144a3cb. Its donors keep a retired version's last copy, which those of protocol 7 did not, so the census now holds them to that.
It still lets them delete a damaged file, and take a donor's proof where nobody is trusted, since that release does both.

`TestShortStorm` has no upgrade. We tried one, and it passed, but the upgrade raised the faults from about 57 to 167, and every change must pass that test on a busy machine.
Two further short storms from 9144a3cb, with `--trust-nobody --seed 3`, both failed. Neither failure came from the deleted code.

**Three copies did not return after three donors halved their caps.** This is [a repair that finds no room](../docs/contributing/promises.md#where-two-promises-meet).
The record names only deleted slices, so we generated the eleven passing versions again, and looked each deletion up in their manifests.

| what the record shows | copies |
|---|---|
| Room on the nine disks, before and after the halving | 3,078 and 2,565 |
| Fourth and fifth copies of the main model a minute earlier, which nothing may evict | 659 |
| Lacking once the three donors were within their caps | 50 |
| Retired copies that then made way, all within two seconds | 28 |
| Free on each of the other six disks when the 105 s were over | 0 |

Of the two retired versions that had made way on the seed's proof, one was wholly gone by then, and the other was down to four slices, whose holders may have been liars.
The thief's version has no anchor, and after the theft no web server counts as one. The record has no orders, so we cannot rule out that a few of those last copies could have made way, but they were too few.
The trial now logs the short slices and each tracker's status when it fails. Its check is unchanged, and still takes no account of room.
A thorough storm has about 12 MB to spare at that point, since its real model makes the disks larger, and the passing versions stay the same size.

**A chat "hung up" after 103 s,** on a program that still had the old protocols. That was the checker's mistake. After 90 s [the API sends spaces](../docs/reference/api.md) before an answer that is not streamed,
and the checker took any body that did not begin with a brace for a stream. The connection had ended in order, and the chatter logged no failure. The checker now reads such an answer, and judges it like any other.
The chat's version was replaced in the middle of it, and it ended 60 s after its chatter woke from a pause. So it seems to have waited out its whole patience for the old version before it turned to the new one.
