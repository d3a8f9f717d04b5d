# Leads on the operator's guides

## Seen, with no script

- A server that is moved from a backup of before `--stolen-folder` runs on the stolen tracker key. No donor came in 100 s, so it never said that it was behind (once).
- If `trackers --add` is killed in a restored folder, `catch-up` may lack the catalogue at the fork, and ask for a side (twice). `draft.save` writes the history after the catalogue.
- A licence that was set after the backup, on a model that was then withdrawn, gave way to the backup's when the name was published again (once).
- Old `signing-*.pem` files pile up over restores, faults and catch-ups. Up to four were seen.
- `rotate-key` said that the tracker had not taken its catalogue, though the swarm had it two seconds later (once).

## From reading only

- `catch-up --dry-run` shows no revoked donor ids and no declared thefts, so a thief's `enrol --present`, `invite --revoke` and `enrol --remove` should print nothing.
- `rotate-key --stolen` in an old backup merges each copy against the backup, so a thief's fork should bring back a tracker that was added and removed since.
- `--stolen-folder` deletes the invites' names, and the guide then asks for them to be made again under the same names.
- A LAN swarm with a model on a LAN web server should lose that source when a tracker is added by host name.

## What held

- 1e1a738b: twelve random runs of about 500 steps in all, with thefts, restores, moves, rotations, early `--stolen`, returning thieves and absent donors. Half had a donor of 82c33128. No thief's ban stayed, every running donor took the result, and each newcomer got the right reply.
- Sixteen random runs of up to seven minutes of the guides' commands, with outages, lost files, a second tracker and upgrades from 82c33128. No model, ban or tracker was lost, and no reply was wrong. Two ended early, probably since the harness used an invite to a dead address, and three on the cases above and in the finds.
- Six runs with a kill or a nearly full disk planned in each `rotate-key`, `trackers --add` and `catch-up` lost no ban. Three ended early: two as above, and one that never said that it was behind, for a reason that was not traced.
- A web model that was replaced at its address, moved, turned into a file and back, and staged, under a running `serve`.
- `--stolen-folder` after a thief had shut everybody out for 150 s. All five volunteers followed, and the first invite still worked.
- A new swarm in the same folder took a newcomer, and the old invite got nowhere.

Not tried: wrong clocks, real power cuts, two commands at once, `hf:` names and llama.cpp models.
