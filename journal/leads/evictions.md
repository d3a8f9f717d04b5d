# Evictions, forced caps and removal: what held, and leads

Tested on 58557134 and cb73a6d8, which do not differ in these parts.

## What held

- **`rm` after `export --move`,** with three models that share nearly all of their weights: 10 offline chats of 10 worked, half of them after `serve` was killed. The third model had been pulled, copied, chatted with or moved, and the first moved file was deleted. `rm` freed the shared weights in the 4 cases in which no model needed them.
- **Three drawn swarms** of seven trusted donors, with one to three full mirrors, a donor of 82c33128 and shared weights. Two new models had three copies within 18 s of the start, which b264c072 did not reach in 32 s. After a death that left too little room, deletions stopped within 12 s, and every slice had two copies. b264c072 left 5 to 16 with one.
- **Four donors that were forced one after another** lost no slice, in 2 runs.

## Leads

- While refused evictions are ordered again and again, the lack in `status` alternates between its size and zero, since `OutOfRoom` needs a moment with no task. That was seen beside full mirrors and beside old witnesses.
- With `--unpaced`, a swarm with no orders and no shortfall was not `at_rest` for 40 to 60 s, in 3 runs. In the one that was looked at, a slice had a fifth copy, probably the trial of a small, full mirror of another model.
- From reading: `unprovedOnWeb` gives up on a server if any wanted slice is not of its model, so two servers that have the slices between them no longer let an importer leave.
- Read but not run: the web origins' changes in vacate.go and withhold.go, the store's bound on saving, and the privacy of spared slices. No run had an importer among its donors.
