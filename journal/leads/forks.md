# Leads on the fixes to the operator's side

## Seen, with no script

- After `withdraw` is undone, `run NAME@VERSION` of a replaced version can fail at once on the chatter's saved catalogue, without asking a tracker (2 set-ups of 3). 82c33128 failed until `list` had run.
- For two minutes after a restart with no donor, `join`, `list`, `show`, `run`, `pull`, `export` and `rm --withdrawn` each take 2 s, and `run LINK` 4 s.
- With a lost seed key and no donor, a chat waits 42 s, and /healthz does not say why.

## From reading only

- A swarm's only tracker that is cut off from its seed, together with one donor, goes on confirming while the seed passes changes on as a stand-in.
- A seed uploads a replaced version whose name a rival has withdrawn.
- A disk image whose service starts `host` by itself counts as not moved, so `trackers --add` keeps the seed's key.
- In a swarm of 9144a3cb, `invite --revoke` refuses even for a leaked enrolled invite, or the public invite's own text, and says that it would do nothing.

## What held

Each was run once.

- The new `peers`, `enrol --present` and `describe` beside a host of 82c33128, and `peers` of 82c33128 and 9144a3cb beside a new one.
- A new chatter stayed confirmed for 15 s beside a tracker of 82c33128.
- Donors and chatters of both earlier builds took catalogues with marked texts.
- A model that was replaced at its own path got three copies, with no problem in /healthz. The seed held no deleted file open 25 s later.
- Folders of 55b2be3 and 9144a3cb were upgraded, restored, moved without a port, and caught up. They handed out no replaced version, and lost neither the new one nor its licence.
- A lone seed uploaded a replaced version after `rotate-key`, a restore and an upgrade from 82c33128. It did not after `withdraw`, `discard` or `rotate-key --stolen`.
- A seed with a new key signed itself in after a `publish` and a `ban` during its wait, and in a closed swarm whose tickets were lost.

Not tried: a thief's rival, moves under one host name, woken trackers and chatters, kills inside the new steps, and web models.
