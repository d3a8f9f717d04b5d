# The newest fixes to the network, the node and the engine

## What held
- A manifest of about 780 kB always came, with round trips of 0.1 to 0.6 s, jitter and up to 3% loss. It took up to twice as long as on 5a54d35f (14 s against 7 s), which the journal allows.
- A pull and an export waited out 100 s of short `Retry-After`. A chat failed after 64 s, and a pull with `--patience 10s` after 11 s. A server that turned to 404, 500 or a bare 503 ended a pull within 75 s.
- A chat beside a `publish URL` on one folder got the right reply, under caps of 4 Mbit/s and 500 kbit/s.
- A chatter with `no-lan` served a neighbour that named it. It gave no manifest when private, formerly private, offline or paused, nor to a banned peer or a public address.
- A restored chatter still refused after `list`, `show`, `pull`, `join`, `doctor`, `run` and `rm`, and offline or private. New conversations went on.
- `import` and `import --copy` worked from a drive of 300 kB/s. They and `publish` outlasted a pause of 25 s, and named the file after one of 35 s.
- A holder whose UDP was throttled from its start served a chat within 6 s.

## Leads
- By reading: four cancelled chats amid ordinary steps of one schema may have a fifth told to "simplify the schema".
- By reading: abandoned steps are counted before the prompt is read, so with `--parallel 16` one burst can still reach the limit.
- By reading: a tracker ends a circuit after two minutes, so a throttled chat may lose a minute in every three, and not every ten as the journal says.
- By reading: after `discard`, a restored chatter may no longer suspect the old version.
- Not tried: small parts to nodes of 82c33128, a ban on a lossy path, a template's second run, replies of a named version, offline imports, and files of many gigabytes.
