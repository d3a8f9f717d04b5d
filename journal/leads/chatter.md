# What held

- Stop strings around and within calls, and a quoted call: 24 of 24 requests by the OpenAI, Anthropic and Ollama packages, streamed and not (bef896d4).
- Streamed and whole replies agreed in 56 of 56 pairs (bef896d4).
- A config.toml that cannot be parsed lifts none of three limits, and a bad variable did not lift `KESTREL_OFFLINE=true`.
- `run LINK` saved seven stricter limits, and left three saved ones alone that it had relaxed.

# Leads

- `run LINK` does not save quiet hours that are wider than the saved ones (one run).
- Not tried: faults at the last steps of an export; a kill under a hidden snapshot, which saves no pause; the merging of unions; `xhigh`.
- By reading, UDP that is throttled but still passes a chunk every 20 s is never moved to TCP.
- On 7a263a4a, if the chatter's first three announcements are lost, a pull over the LAN still uses up `monthly-cap` (one run, under load).
  In lost-announcement-bills-lan-traffic.py, change `mod 100000 0` to `mod 100000 < 3`.

# On 7a263a4a, one run each

The scripts throttled-udp-fails-chat-though-tcp-works and lost-announcement-bills-lan-traffic hold, and so do five of this folder's eight.
reply-during-a-backup-changes-versions still shows. killed-move-is-refused-after-old-privacy had not ended after 55 s, with ten scripts on two cores.
short-outage-shows-later-private-chats-to-the-lan was not run.
