# A newcomer's trial

**Decision.** We had a newcomer look for code by its file names and follow the guides, and we changed the guides wherever that went wrong. Those changes stand.
This page is the log of the trial, and names files as they were then.

Two checks, made with no knowledge of the code: do the file names lead to it, and do the guides work as written?

## Finding code by file names

Each guess was made from the list of Go files alone. All five were right.

| behaviour | first guess |
|---|---|
| a donor deletes a slice only if others prove their copies | `internal/peer/donor/evict.go` |
| a seed prefers chunks that it has never sent | `internal/peer/schedule/superseed.go` |
| the upload slows when the household's delay rises | `internal/network/governor/controller.go` |
| a banned peer's connection is refused | `internal/network/gate.go` |
| Ollama's `/api/tags` is answered | `internal/httpd/api/ollama/ollama.go` |

## Following the guides

The swarm was on loopback: two trackers, a seed, three donors and a chatter, with `models/fledgling.gguf` and small synthetic
models. Not tried: installing, services, publishing from the web, routers, GPUs, the pages in a browser, and most of the
troubleshooting rows. The main paths worked the first time. These were the stumbles, and the guides now cover each.

| guide | stumble |
|---|---|
| operate | **After restoring an old backup as told, nobody fetched from the seed.** The backup lacked `seed/identity.key`. |
| operate | `trackers --remove` needs `--root`. |
| operate | Revoking `public` shut out every donor. |
| operate | After a start, `/healthz` answers 503, and the metric to alert on is absent. |
| operate | Nothing told how to choose ports, or that the trial model takes 320 MB. |
| chat | With `serve` running, `run --offline` is refused. After `config private true`, so are `run`, `export`, `rm` and `join`. |
| chat, troubleshoot | With `serve` running, `run` ignores `--context` and `--gpu-layers`. |
| chat | `no-relay` needs a restart. |
| donate | `doctor` cannot test a named port while the donor has it. `whole-link` needs a restart, and came after it. |

## Faults in the program, not mended here

- A seed with a new key adds itself to the catalogue only as it starts. After a restore, that changes the old catalogue before the swarm
  has been heard, and copying the newer one in drops the seed again. `status` then counts a seed but says `no source`, while `/healthz`
  reports no problem. A restart cures it.
- A first chat, made while the tracker was up but catching up, said "No tracker could confirm that it is the newest". This was seen once.
