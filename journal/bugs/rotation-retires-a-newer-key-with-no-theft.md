# `rotate-key` on a moved server retires a key that the folder never had

**Open.**

**Found by** reading, in an outside test of rivals, rotations and thefts.

**How it shows.** After the backup comes a plain `rotate-key`. The server is moved from that backup, is confirmed by stale donors, and has its key rotated. It then only reports the swarm's catalogue, and heeds none of its changes until `catch-up --keep both`.

**Cause.** Where there is [no theft](rotation-retires-a-newer-key.md), `Retires` compares only epochs.

**What was tried.** Nothing. The best design is for a charter to name the keys that it retires, as it does those that were stolen. That needs a new signed field.

**Test.** `TestARotationDoesNotRetireAKeyThatTheFolderNeverHad`.
