# Donors' deletions and repair, after the fixes

Each find was repeated at be8e712d. The cases below ran once each, at a49e0561.

## What held

- Five trusted donors, no seed, and a listed and a withdrawn model of 110 slices each, under 84 random changes of `disk`, stops and kills in 110 s: no slice was lost. Three copies of the listed model were back 3 s after the room.
- Four donors forced to half size at one moment, with no seed, lost none of 210 slices, with the tracker up or down.
- With the tracker killed, a donor shed 806 of 1,610 slices in 20 s.
- With no donors, a replaced version gave the same reply after two replacements, a restart of the seed, a restart of the tracker, its file's absence and return, and a rollback. After the rollback it got three copies.
- Four nearly full donors reached three copies 29 s after the seed and the tracker were restarted in mid-launch.
- An importer whose `leave` failed went on serving, and handed all 74 slices to a later donor. Its second `leave` succeeded.
- A backup made of hard links held up neither a lowered `disk` nor `leave`.
- With a tracker up, `--force` kept the withdrawn slices that were damaged in the seed's file, and took a discarded version first.
- Of two importers that left at once, one was told that it had the last copy.

## Not tried

- `meter.settle` sleeps for up to 10 s inside `Room.Space`, once 256 MB have been deleted in vain. If heartbeats wait for that, the donor seems dead.
- A mirror offers its room during any restart of the seed, and may never get it back.
- `fetchWhileSourced` gives up a whole batch for one slice with no source. The others' failure may then rest the donor.
- Faults in a web witness's second question, in reads that bypass the cache, and on btrfs.
