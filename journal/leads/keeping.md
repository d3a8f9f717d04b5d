# A volunteer's stored data, privacy and caps, at b264c072

## What held

- **A storm of 220 s** on four volunteers' folders, with two models: 977 random steps of pull, import, `--copy`, export, move, `rm`, `leave`, `config disk`, pause, chat, and starting or killing a donor or mirror. 193 commands were killed. The seed was killed four times, and the tracker killed twice and frozen three times.
  All 874 offline exports of confirmed models were exact, and so were all 67 replies. None of 300 steps with the seed dead deleted a donated slice. Only 9 of 64 moves finished, so moves were covered thinly.
- **Folders of 55b2be3, 9144a3cb and 82c33128,** one run each, copied elsewhere with `cp -r`. Each had two swarms, an import, a withdrawn model, a killed donor, five limits and a pause. No slice file was lost, four models exported exactly with no network, and the settings and the month's count were kept. `leave` deleted nothing while the old swarm was down.
- The marks of privacy of 9144a3cb and 82c33128 outlasted that upgrade.
- A leaving mirror, restarted beside a slow import, kept to its saved `disk` (2 runs).

## Seen once

- A folder in which 55b2be3 had a private chat has no mark of privacy after the upgrade, so those slices should be offered.
- Where 55b2be3 or 9144a3cb had withdrawn a model, `leave` kept 110 slices, as many as that model has, although the upgraded seed ran and the file was in place. It said so.

## Only reasoned

- A leaving donor's `disk` is unlimited, and its mirror stops only by its standing. If the first check of its disk ends before `RefuseOrders`, it should fetch with no cap while imports are read.
- Any `--private` command leaves `chatter/private` until the next public chatter starts, even if it fetched nothing. A donor then serves no import, and `leave` hands none on.
- `findDonor` lets `leave` stop a paused donor that has only imports. If a flag paused it, the hand-over then uses the network.
- `CancelLeaving` is not synced, so a power cut may make a donor leave after all.
- `leave` removes a link at `donor/slices`, so a later `donate` fills the data folder's own disk.

## Not tried

Power cuts, full disks, llama.cpp, split models, web models and a real service manager.
