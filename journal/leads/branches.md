# Leads on forks, revocations and seeds

## From reading only

- Before `catch-up`, a spare's refused revocation of one donor shuts out another that had returned with a new invite (`WithDenialsOf`).
- Donors now suspend versions with a zero base, so with no tracker they may refuse the manifest of a version that was published again.
- A seed with a new key and address waits for ever if its folder's tracker is gone for good, and still listed.
- `catch-up --keep swarm` drops an invite but keeps its ticket. Listed again, it counts as made since every revocation.
- In a mixed swarm, revoking a donor that is away and was first taken off with `enrol --remove` succeeds with no ban.
- In a mixed swarm, revoking an enrolled invite whose name is lost fails while its donor is away, though it needs no ban.
- `restoredTwice` stays until `rotate-key --stolen`, so a server that has moved twice never outranks a spare.

## Not tried

- New attacks on key rotation and theft, and on lines of over 256 changes. Only the earlier scripts for those were run.
- Root's `host` in a service's folder, failed syncs, and the printing of a revoked invite.
- Any of this under load.

## What held

- On e4aa61eb, 30 of 30 earlier scripts: all of restores/ and signing/, and three of followups/. So did `snapshot-holds-back-what-has-gone-out`.
- Removing one donor that 82c33128 had revoked did not let a second one in (1 run).
- With only one stale donor, a restored server's ban did not outrank the swarm's replacement: 0 of 3 newcomers got the old version.
- On f5ae48ef, a waiting release that was frozen across a `publish` released nothing. Donors of 9144a3cb, 82c33128 and this version all counted, and a chatter of each got the right reply (1 run).
