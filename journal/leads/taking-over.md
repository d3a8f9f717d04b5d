# Capped proofs and taking over

Tested at f0e006ab with `capped-donors-shrink-together.py`, which uses `test/outside/kits/proofs.py`.
Four trusted donors hold 410 slices, whose web server is down. Caps are 200 kbit/s. Each case ran once, for 40 s. None lost a slice.

| flags | result |
|---|---|
| `--all` | the donors keep 297 to 317 slices each, where 141 fit |
| `--leave --mixed` | both leavers are gone in 4 s |
| `--all --leave` | nothing is deleted, and no command has returned |
| `--all --force` | done in 4 s, as with no caps, and as on dd2982e7. In all three, one donor warns of 270 slices that may be lost |
| `--one --force --tiny` | done in 4 s, as on dd2982e7 |

Not tried: evictions for a repair, making way, a seed as anchor, chats, relays.

## Leads from reading

- The journal measures a repair at 50 s (18 s before) with all witnesses at 50 kbit/s.
- A web server takes over only below 1 MB/s proved. With large slices a capped witness passes that, and still hides it.
- `serve.go` now starts one `Timeout` for all questions, and stops waiting for the asker to hang up when it ends.
