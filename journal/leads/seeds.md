# Leads on seeds, forks and revocations

## Seen, with no script

- A staged version is released while the seed is down, and a spare then runs `withdraw --staged`. The server's `catch-up` takes the release back, as documented, but no longer says so, apart from its list of changes. 5a54d35f does. The cause is `withUndoneReleases`.
- With no tracker, `invite --revoke KEY` exits 1 for a donor that is revoked already and whose id the folder lacks. It advises starting `host` and trying again, although no tracker admits that donor now. A test used to require that such a repeat succeeds.
- `TestASeedWhoseOwnCatalogueIsTheRivalIsSentTheTrackers` passed ten times in ten without the seed's wait for its folder.

## From reading only

- G10 does not list the refusal with no tracker among its exceptions.
- In a swarm that 9144a3cb made, `--leave-open` that is given for the public invite's sake also waives the ban for older nodes.

## What held

- The eleven earlier scripts on catching up, moving, the chatter's library and `rm --withdrawn`.
- After a stop or a kill of `host`, the tracker had a ban that was made meanwhile within 0.3 s, and a newcomer chatted.
- Two trackers and a seed sent about 200 bytes a second during a fork, and 130 without. `catch-up` kept both sides' bans.
- A donor's chatter heard of a rotation while stopped and of a replacement while running, and kept the catalogue of a theft after `leave --force`.
- With `host` stopped, revoking worked by name, by an invite's text, for the public invite, and twice for a recorded donor. In a spare it worked by text, and by key with `--leave-open`.
- A donor that the current build revoked again after a restore stayed shut out.
- `--keep-release` kept a waiting release after a spare had staged another version.

Not tried: a hung drive at a seed's start, more than four rivals, older seeds during a fork, and a ban on a nearly full disk.
