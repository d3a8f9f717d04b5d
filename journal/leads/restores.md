# Leads on the operator's and the volunteer's commands

## Seen once, with no script

- After a move to a new address and then `rotate-key --stolen-folder`, the old server gets no more catalogues, since `FormerTrackers` knows only listed ids. A volunteer who missed both got the replaced version, unconfirmed but not marked retired.
- A second seed's first start makes `publish` on the server refuse, and speak of a stolen key, until `catch-up`.
- After a move, `swarms` shows the old address.
- Once a seed's damaged file is restored, a pull still waits 27 s (twice).

## From reading only

- `enrol NAME` after a restore makes a second invite if the first one's name was lost. `enrol --remove NAME` then succeeds, and the donor goes on counting.
- `catch-up` in two folders at once makes two joins, which have no single common ancestor.

## What held

Each was run once.

- 400 signing commands, each with a kill, an I/O error or a nearly full disk planned, of which 247 failed or died. No confirmed ban, publish or invite was lost, and chats came to the listed version within 15 s.
- Four minutes of kills, pauses and cuts of `host`, a second tracker and four donors, one of 9144a3cb, with 20 replacements and 110 bans. All 1,404 replies equalled `run --file` of a published version. None failed or went back a version, and no ban was lost.
- 80 first commands on a chatter's folder of 55b2be3, with a kill or ENOSPC planned. A listed and a withdrawn model ran offline after each.
- Restoring a backup of 55b2be3 after the upgrade, with early changes. Restoring one that bans every donor. Restoring a `share` of a swarm that 9144a3cb's `init` made.
- A stale second seed held up no chat, copy or `leave`. A removed tracker that stayed up confirmed no old version.
- Donors and chatters kept the news of a move, also after `leave`. The old server followed two rotations and a revoked public invite.
- The guide's steps for a lost tracker key, and for a stolen folder with enrolled donors.
- Three enrolled donors that left at once with no seed deleted nothing. A seed proved nothing from a deleted file.
- Seven pairs of killed `leave` commands over two swarms lost nothing. Chats worked offline after `leave`, in five set-ups.
- Beside a running donor, `join`, `run` and `rm` for another swarm were refused. Thirty rounds of three settings at once lost none.

Not tried: llama.cpp and web models, a real systemd, power cuts, and moves under one host name.
