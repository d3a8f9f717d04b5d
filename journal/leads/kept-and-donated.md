# An outside test of kept models, donors' last copies and a chat's version

**Result.** No weights were lost, and no reply was wrong. Three smaller faults were found and fixed: [the migration kept models that were only imported](../kept-models.md), [no discard was advised for a web model](../age-deletes-nothing.md), and [a confined service could not keep its secrets](../ordinary-drives.md).
The real programs ran on loopback with synthetic models, once for each case unless a count is given.

## What held

| area | tried |
|---|---|
| folders of earlier programs | a model that 55b2be3, 9144a3cb, 82c33128 or 56a64e4b had pulled, removed and pulled again; a full disk at the upgrade; a drive that came back while the node ran, or between two runs |
| caps | by flag, variable, file, `config`, the page's requests and a running node, and a headroom beyond the disk |
| other ways to lose a kept model | 100 kills of a chat with another model; a donor in the same folder, on the same disk or another, and its `leave --force`; a second swarm with the same file; 36 replacements; `rm` and `export --move` of a model with shared slices; nine names sent to the page's Remove |
| donors | four leaving at once after the seed's file was deleted, swapped, or damaged with its time kept; six trusted ones leaving with no seed, half of them on 56a64e4b; two leaving beside one that had just started on a damaged disk, whose bad copies `status` did not count; a `leave` of 5,200 slices, which kept just the three that the seed had damaged; `--only` and `--mirror` on full donors with the last copies of another model |
| a replacement during an outage | six APIs, streamed and not, with and without a preset, and the terminal, alone and through `serve` |
| a small cache | a wiped chatter during an outage; three chats and an export beside a kept model |
| cut quotations | 5,586 random replies whose call is refused when they are whole, cut at every token after the call. None made it, leaving aside those whose closing mark comes straight after the call |
| a resumed `publish` | after a stop or a kill, with a stated hash or an ETag, and with the file changed meanwhile. A changed file was always read from its start, so a mixture never had to be caught |

## Seen, and left

- A model that 56a64e4b pulls into a folder that has already been migrated is not kept, and a chat evicted it.
- `pull --all` copies no slice that an imported file has. It says so, but `list` calls the model kept while it depends on that file.
- A key that an earlier program wrote on a drive without permissions stays there, readable by all.
- With the seed away, a donor that has lost its key serves its copies, but `status` counted neither them nor it for 40 s. 56a64e4b does the same.

## Not tried

Guests, power cuts, the page in a browser, calls' white space, embeddings during a replacement, a file that changes within one shared reading, a check of a disk that is long enough to overlap with orders, and a real systemd.
