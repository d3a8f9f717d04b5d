# Two storms, and the fixes to the network, the limits and privacy

    EVERY=3 DISK_MB=70 python3 load.py 512 200 RECORD --busy-operator --enrolled   # at bc03dde0
    EVERY=3 DISK_MB=80 python3 load.py 613 200 RECORD --busy-operator              # at 4898f44c
    python3 strict.py RECORD

They had 1,960 API turns, 554 judged commands, 161 faults and 4 restores. No reply was wrong, and no check of lost slices failed.
The only alarm of 613 was a 503 at the end (F11). The load does not publish again what `catch-up` names.

## The two alarms of 512

- **The release was really lost,** which has been fixed. See [catch-up-forgets-a-waiting-release](../bugs/catch-up-forgets-a-waiting-release.md).
- **Weights keep to `max-upload`, but the wire carries more than H1's "few percent".** In the three windows that were 30 to 34% over on the wire, weights left at 120 to 127 kB/s under a cap of 125.
  The counter also jumped by 10 MB in 10 s, just after an `import` on that machine, while the wire carried under 2 MB. So those bytes never left it; its own chatter presumably took them.
  With no fault, a seed and a tracker that served eight pulls sent 8% more than a cap of 4 Mbit/s, 19% more at 1 Mbit/s and 32% more at 400 kbit/s. That is about the same at b264c072. The excess was not split into headers, control messages and repeats.

## What held

| trial | result |
|---|---|
| a seed and a donor on one folder, under three caps, with half of the peers on 82c33128 | they share the cap equally, and the seed has all of it 6 s after the donor is killed |
| quick pauses and resumes at either end, behind cone and symmetric NAT | 16 chats of 16, in at most 5 s |
| a donor at `max-connections 1`: behind NAT, with no tracker, or with throttled UDP | 7 chats of 7 |
| stated waits of 150 to 600 s: 429, 503, `RateLimit`, a redirect, `export`, `serve`, `/api/pull`, a second command | 12 of 12 ended within 5 s of the limit's end |
| a ban on a LAN with the one tracker up, and its lifting | no slice while banned, and a reply 12 s after the lifting |

## Leads

- With no tracker or seed, a private chatter cannot reach the only holder if that is behind its own router with no forwarded port (2 of 2, and at b264c072). stand-ins.md states the cause.
- Not tried: the changes to `publish URL`, wide searches among stand-ins, and the privacy of a trimmed cache or an upgraded move.
