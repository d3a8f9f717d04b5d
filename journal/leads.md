# Leads that nobody has followed up

Outside tests and reviews left these suspicions. None has a page in [the journal's bugs](README.md#bugs), and a later fix may have removed some.
Those that say *seen* happened on the real programs, mostly once. The rest come from reading the code. Show a lead before you fix it, and then give it a page and take it out of this list.

## A volunteer's disk

- Three models and exports, in a cache with room for one expert, had turns of up to 18 s (seen). None failed or was wrong. In a repeat with turns of 14 s, no single download took over 0.7 s, so the time probably goes in the retries by which a chat and the exports share that room.
- A conversation that began through `serve --private` goes on without a word when `serve` is restarted without that flag, if no private slice had been fetched yet (seen). So does one that began through `serve --offline`.
- A private folder of 10a2536 can still lose its privacy if a chat runs while its drive is away and that model is then removed before the drive returns, since only the bare mount point has a mark.
- `import` of one file and `import --copy` of an identical second file should leave the copies first in line for eviction, since only the same file is forgotten.
- A web server that both limits its rate and sends only the start of a range does not get the repeat of a refused request, because `answers.Read` bypasses it. A pull was sent 29 MB for a file of 26 MB (seen). A chat at one request a second and 64 kB for each answer had not ended after about two minutes (seen).
- `sudo kestrel run MODEL` in another user's data folder leaves `history` and `told-of-uploads` owned by root (seen), so the owner's later conversations probably keep no history.
- By the code, `max-upload 0Mbit`, `monthly-cap 0` and `cache 0` mean no limit. Neither `config` nor the guides say so, and someone who wants no uploads gets the opposite.
- A mirror's `Retry-After` of over 8 s is not saved for later commands, and a mirror in the volunteer's own network is passed over without a word.
- `export` trusts a second imported file to hold another model's weights without reading it, so it may overwrite the only sound copy.
- `pull --cancel MODEL` should fail once the model has been withdrawn, if its dense weights never arrived. `MODEL@VERSION` works.
- `donate` with `offline` saved runs, but never joins the swarm (seen). It may not say so.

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
