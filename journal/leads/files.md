# A volunteer's files, privacy, caps and web paths

Tried at 56c39c9c, once each unless a number is given. The finds were repeated at f6bcb2f3.

## What held

- **Moves.** Of 12 moves, 7 were killed. Each time the model stayed whole offline, and the move ended with the right file. Another model's export or move, and `generate`, refuse an unfinished file. So does an export through a symbolic or hard link.
- **Copied folders.** `rm` and `pause` in a `cp -a` or `cp -al` copy leave the running original alone.
- **Drives.** With an imported file blocked for 35 s, offline chats, `pull`, `export` and a move all finish. With four imports on a hung drive, chats and an export take 15 s.
- **btrfs.** Under a real snapshot, two pulls deleted nothing. Once it was gone, 31 slices made room for 31.
- **Versions.** A kill keeps the version. A stopped machine's backup, copied over the folder, gets a 400, before or after a replacement.
- **Privacy** outlasts `import --copy` of an unfinished move, a second move, a renamed file and an absent one. `run LINK --private` refuses a public `serve`.
- **Caps.** `host` sent 2.08 MB/s under 2, 0.32 under 0.3, and 0.2 kB/s while paused. A newcomer beside three pulls chatted in 8 s. `publish` stopped after 6.6 MB under a cap of 5.
- **Web paths.** Two dead name servers cost 10 s, with or without a proxy. `trust-proxy` works with no name server. At 170 kbit/s a pull is as fast as with 82c33128.
- The earlier scripts for the mirror at home, proxies, the carrier's neighbour, the relay, dead and slow web paths, late drives and offline chats hold (11 of 11).

## Seen, with no script

- `generate` replaces a synthetic file that is published, or is a moved model's only copy. The offline chat then fails. A volunteer does not know its seed.
- `leave` took 76 s with four imports on one hung drive. `SurveyImports` waits for each list in turn, and an unfinished move has a list for each 256 MB.
- A `headroom = "500"` from 82c33128 now means 500 GB, and every fetch fails. A donor whose files the chatter shared then blamed a want of proofs, although the seed was running.
- After an upgrade, a folder that had pulled but never chatted refuses made-up examples once the model is replaced.
- With UDP blocked at a housemate's machine and no relay, a private chat fails, where 82c33128 took 3 s. The journal gives that cost for `no-lan`; by the code, `private` alone has it too.
- If the user deletes an unfinished move's file, a move to that name is refused, and the advice is to mount its drive.
- With a garbled `traffic.json`, `publish URL` counts the month from zero, although nodes stop.

## Not tried

- Redirects and odd paths aimed at a mirror at home were only read; nothing was found.
- `publish` counts a web server on its own LAN against `monthly-cap`.
- Real ZFS, APFS, NFS or Windows, and the ration of dials among many housemates.
