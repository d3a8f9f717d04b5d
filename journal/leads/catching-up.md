# Leads on catching up, rotating and revoking

## Seen, with no script

- `catch-up --keep-release NAME` exits 0 and takes the release back, if the other side used `withdraw --staged`. It says so, but the flag's help and the upgrade step make no exception.
- With a waiting release and a theft since the backup, a plain `catch-up` is refused, `--dry-run` too. `--keep swarm` works.

## From reading only

- `--keep-release` and `--undo-release` are ignored in silence with `--keep mine` or `swarm`, and for a name that is not disputed.
- The question about a release leaves out a `--keep both` that was given, so its command should fail for a retired key's side.
- A second seed with no address of its own inherits the first one's, so a rival's removal of it should not be heeded.

## What held

- A waiting release came through `catch-up` in nine cases, beside donors of 82c33128 and 9144a3cb: a version that had been replaced, withdrawn, or cancelled before or after the backup; a rotation with and without the root key at hand; a theft; a later `describe`; a missing file.
- Folders of 82c33128 and 9144a3cb, each with a theft and a rotation, were upgraded. Their trackers, seeds and donors took the new charters and nonces.
- Three retired keys, two of them appointed by those builds, stopped no chat and no command, and `--keep mine` dismissed them.
- Six random runs, of 119 steps, with 18 moves, 21 restores, 18 lost seed keys, 13 rotations and 12 thefts. One seed stayed listed at its address, no ban was lost, and the server always said that it was behind.
- `catch-up`, `--keep STAMP`, `--keep mine`, `ban` and `rotate-key` can each be run twice. A wrong stamp is refused.

Not tried on the real programs: `--undo-release`, a rival's `enrol --remove`, a repeated ban after a rollback, and kills or full disks during these commands.
