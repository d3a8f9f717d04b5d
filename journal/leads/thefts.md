# Leads on thefts

## Seen, with no lasting harm

- After `--stolen` and one more charter, a move from an older backup is overruled, so its nodes take the catalogue with the dead address (3 runs of 3; b264c072 does not). journal/a-stolen-key-is-judged-by-name.md rejects an option for this very reason. Each still got the joined catalogue after `catch-up`. One with an old invite and no other peer was not tried.
- `catch-up --keep swarm` after a move puts the seed's old address back until `host` restarts, as on b264c072.

## From reading only

- If `commonAncestor` finds nothing, `RevokedSince` counts revocations from before the backup, so `--keep swarm` shuts out a donor that the swarm let in again.
- After a theft, repeating `invite --revoke NAME` fails if any invite is nameless.

## What held

- Each side rotated and then declared a different key stolen, with a donor of 82c33128 on each side, and `host` was killed once before `catch-up --keep swarm`. All four donors took the join, and a newcomer got the right version (1 run, on 46f815d1).

## Not tried

Folders that 82c33128 wrote, more than two rivals, kills within a command, and a load of chats.
