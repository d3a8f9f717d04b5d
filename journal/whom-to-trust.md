# Whose word may delete a copy

**Decision, which stands:** until the operator says whom to trust, no copy of a listed model is evicted or moved, for any reason. Repair then needs free room.
`kestrel enrol NAME` and `kestrel enrol --everyone` turn eviction on.

## The problem

We wanted two things of a swarm in which nobody is enrolled. Strangers' word should never delete a real copy, and repair should find room wherever a spare copy could make way.

## No rule gives both

Take a swarm of honest donors with full disks, in which slice X has four copies and slice Y has two. To repair Y, some donor D must delete X, or another slice like it.

Now take the same swarm, but let the other three holders of X be names of a stranger, who stores nothing and gets each proof from D or from the seed just before it is asked for.
The stranger can also keep the slice until D has deleted its own. Either way every message, and the time at which it comes, can be the same in both swarms.
So any tracker and any donor do the same in both. If D deletes X in the first swarm, it deletes the only real copy in the second. If it keeps X in the second, Y stays at two copies in the first.

Nor can placement keep out of that state. A donor that is restarted looks dead until it is back, so its slices must be copied again, and each then has four copies. Enough restarts fill any disk.

So one of the two aims has to go. A repair that waits loses nothing, shows in `status`, and ends with one command or one more donor. A deletion on a stranger's word is silent, and can be for good.

## The options

| option | why not |
|---|---|
| evict on any three donors' word, as 0c4d4d6 did | twelve names [took real copies down to one](bugs/1.8-strangers-have-copies-evicted.md) |
| evict on the word of donors that had the slice first | it was built, and patched twice; a stranger who came first, left and returned still had [the only real copy deleted](bugs/returning-stranger-undoes-a-third-copy.md), and [some repairs still stuck](bugs/big-donor-pins-fourth-copies.md) |
| ask for the seed's proof too | that keeps the seed's copy, and not three; and repair matters most when the seed is gone |
| count only enrolled donors from the start | no copy would count in a new swarm, nor in any that was upgraded, since their donors have the public invite; repair would stop altogether, and not just on full disks |
| trust every named invite | the link that `share` prints is one, and it is passed around; the operator can enrol any invite that is not |
| make no copy beyond the third | restarts make them anyway; and when a fifth of the donors die at once, one slice in 125 would have no copy left |
| **evict nothing, and spend room with care** | chosen |

## Spending room with care

[These rules](../internal/tracker/placement/thrift.go) apply only where nobody is trusted.

- A spare copy must leave half of its disk free.
- None is made while the donors together lack the room for one more copy of everything.
- In that state, the slices that have the fewest places to go are repaired first.

In 6,000 drawn swarms that were left with room for 3.14 copies, every repair then fitted. Before, 24 of 300 did not.

## What is left

- [Repair, or a new model, can wait for room beside spare copies](bugs/untrusted-surplus-blocks-repair.md). `status` then says how much disk is lacking, and that saying whom to trust would help.
- Strangers are still counted, so fewer real copies may be made.
- [An owner's own order to delete](bugs/stranger-witnesses-an-owners-deletion.md) is carried out on any donor's proof.
- So is [the deletion of a retired model's copy](bugs/stranger-witnesses-a-retired-models-deletion.md) whose room a listed one needs.
- [Donors keep the rule too](bugs/lying-tracker-evicts-last-copies.md), but not under a catalogue that 0c4d4d6 or older has signed, since [that stopped repair](bugs/upgraded-donors-stop-repair.md) in the middle of an upgrade.
