# After the third fixes

Each case ran once, at 971e94e1 or 97af1101.

## What held

- The seven scripts about `config disk --force` and an importer's `leave`.
- With the seed down, `--force` kept all 110 last copies when the other model's holder ran this build, ran 82c33128, had an import, or could not be dialled.
- An importer left with 4,000 slices, also beside a tracker and seed of 82c33128. It left too when it was stopped, when the seed restarted, and when the seed's upload was limited to 1 Mbit/s.
- `publish` took five valid limits from variables, ignored a bad `KESTREL_CACHE`, and refused `KESTREL_OFFLINE=yes`.
- After a first start without `--new-swarm`, `list`, `run`, `pull`, `publish`, `invite` and `status` worked.
- `list` and a clean stop keep the note that deleting frees nothing.

## Seen, and documented

- After such a first start, `list`, `run` and `pull` take 2 s longer than at 82c33128, and replies are unconfirmed.
- `--force` on a paused donor deleted 43 last copies while 70 spare ones stayed; 82c33128 deleted 37. journal/order-of-deletion.md says that it can ask nobody, but C13 has no such exception to "last copies last".

## Not tried

- Silent donors may fill all the places in `askInventories`, so that `--force` never asks a live one.
- A web server proves one slice for a whole import, so `leave` may miss damage there.
- `unprovedBy` starts from the first slice at each try, so a large import may never finish on a link that keeps breaking.
- The note of an unfinished move, the size in the mark of continuity, the redial over TCP, `run LINK`, and private chats after an outage were only read.
