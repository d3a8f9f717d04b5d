# Dropping programs older than 9144a3cb

**Decision, which stands.** The oldest protocol that a node talks to is 9, that of the last release. Code whose only use was to run beside an earlier program is deleted.
Code that reads what an earlier program stored stays, even if only going back and upgrading again could have left it.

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
so such a build passed the handshake, and then got nothing, with no word of why. Those nine stay optional until protocol 9 goes.

Three more guesses were wrong. A challenge with `Keeper` but not `Whole` was described as an old donor's, but a donor still sends one to test an order for a rescue.
Whole catalogues in place of patches still go to the operator's commands. And `WantsVersion` must still be sent, or a running 9144a3cb names no reply's version.

## The cost

A peer of protocol 8 or older is refused in the handshake, and its own program says to upgrade. `TestAProgramThatIsTooOldIsToldToUpgradeAndKeepsItsData` checks that with the real 0c4d4d6.

A visit to a build before 9144a3cb now goes unnoticed. A model that guests have chatted with, and that the owner used only during that visit, stays the guests' until the owner next uses it.

Every storm begins on 9144a3cb, the short one too, which had no upgrade before.
