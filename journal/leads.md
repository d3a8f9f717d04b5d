# Leads that nobody has followed up

Outside tests and reviews left these suspicions. None has a page in [the journal's bugs](README.md#bugs), and a later fix may have removed some.
Those that say *seen* happened on the real programs, mostly once. The rest come from reading the code. Show a lead before you fix it, and then give it a page and take it out of this list.

## A volunteer's disk

- Three models and exports, in a cache with room for one expert, had turns of up to 18 s (seen). None failed or was wrong. In a repeat with turns of 14 s, no single download took over 0.7 s, so the time probably goes in the retries by which a chat and the exports share that room.

## Prompts, tool calls and the APIs

- A JavaScript schema with titles, whose keywords some program has sorted, is taken for pydantic's.
- gpt-oss still reasons, at its lowest level, when a request asks for no reasoning.
- Over plain HTTP to a LAN address, browsers send no `Sec-Fetch-Site`. So another site's GET with a remembered password is not refused, though that site cannot read the answer.

## Upgrades

- 55b2be3 calls a current invite malformed, instead of asking for an upgrade.

## Not tried from outside

- A hung disk, btrfs and XFS, a real shortage of memory, and a GPU.
- Long round trips on the real programs, NAT-PMP, and bans over IPv6 or over a circuit.
- A thief who also has a tracker's key.
- A real systemd, a service of a user who is not root, and a real hub.
- The check that `publish` makes of a model, on split models and on most architectures.
- The outside storm's checker missed one of 22 forged records, a failure for want of a holder while the seed was in reach. So its excuse for that is too wide near a fault or a change of the catalogue.
