# Leads on rivals, rotations and thefts

## From reading only

- A donor that 82c33128 revoked after a theft had been declared is only in `Revoked`, so it should stay in after the upgrade.
- `Denies` admits a seed that the node's own catalogue lists, so a restored server's seed admits one that a rival has removed and banned.
- In a closed swarm, a restored server refuses invites that only the rival lists, until `catch-up`.
- A tracker that was down for the version at a fork, or was added or upgraded since, lacks that catalogue, and heeds a ban that was lifted.
- After `--stolen-folder`, if both sides enrol a donor again and one revokes it, `invite --list` may show it as good while it is refused.
- `tracker/history/confirmed` has a version and no digest, so it does not say which branch was confirmed.

## Not tried

- More than eight rivals, lines of over 256 changes, kills within `rotate-key`, thefts in a mixed swarm, and any of this under a load of chats.
- The changes to `StartSeed` in a4ac715d were only read.

## What held

Each held in 2 runs of 2, on bc03dde0 and 9d43ef97.

- In a swarm for invited people, a second tracker that was down during `--stolen-folder` heard of it, and refused the stolen invite.
- A second tracker that was down during `--stolen` went back, though the thief had removed the seed and revoked the public invite.
- Beside two trackers and a thief's fork with a ban, a revocation and a withdrawal, `--stolen`, `--stolen-folder` and a plain rotation in turn
  each left a revoked donor out and the model in use. In the run that waited, `enrol --present` then took only the other donor back.
