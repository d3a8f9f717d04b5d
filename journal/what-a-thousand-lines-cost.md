# What would each thousand lines cost?

**Decision, which stands.** The product stays at about 142,500 lines, against an aim of 135,000, and `internal/model` at 12,350, against 9,700. No thousand lines can go without a promise or a feature, and none was given up.

## The problem

`go run ./lab/size` counts 142,464 lines at 47337427: 116,633 of code, 12,237 of comments and 13,594 blank. So 7,500 would have to go.
The aim for `internal/model` assumed that [records](catalogue-as-records.md) would replace the code for forks and save 1,900 lines. They gave other answers than the tests demand, and the package gained publishers, successors and batches meanwhile.

## What costs nothing

| search | lines that went |
|---|--:|
| [dead and repeated code, at 67,800 lines](why-the-product-grew.md) | 163 |
| [the store, the donor and the volunteer's commands](why-upkeep-does-not-shrink.md) | 290 |
| [the tracker](what-the-tracker-could-lose.md) | 0 |
| [the whole product by types, and the operator's code by reading](what-the-forks-code-buys.md#dead-and-repeated-code) | 33 |

The code for [old protocols](dropping-old-protocols.md) has gone already.

## What costs a promise

These come from the three price lists above, whose counts are estimates. The order is our judgement, the cheapest first.

| what would go | lines | what a user would lose |
|---|--:|---|
| A name stays on one version until it is pulled again. | 1,100 | New conversations no longer upgrade by themselves. |
| A data folder has one process, and a web server's chunks are not kept across a stop. | 480 | `host` and `donate` cannot share a folder, and some slices are fetched twice. |
| the tracker's six devices for scale and speed | 570 | slower lookups and bans, and no swarm of over 60,000 peers |
| A forced donor deletes in one fixed order. | 1,000 | More last copies are lost while the seed is down. |
| a second tracker's repairs, the booking of the last room, and the store's four small guards | 980 | A lying tracker can stop repair, and copies are stranded or deleted too early. |
| interim catalogues, rivals and the other rules for forks | 1,100 | After a restore, withdrawn versions are handed out and bans are lifted. |
| **all of them** | **5,200** | |

Even all of them leave the product 2,300 lines over, and `internal/model` 1,500. The last three rows lose data or give wrong answers.

## What costs a feature

Only whole features are large enough. These are the sizes of their own folders, without their callers.

| feature | lines |
|---|--:|
| chats and repair while no tracker answers (`standin`) | 3,458 |
| models on web servers (`httprange`, `webseed`) | 3,620 |
| grammars and JSON schemas (`grammar`) | 2,692 |
| Anthropic's and Ollama's APIs | 1,207 |
| finding members on the LAN (`lan`) | 764 |

The first two rows of the table before, with web servers and grammars, would reach the aim, and change no reply that is still given. That is a choice of what the product is for, and no refactoring can make it.

## The wrong guess

That a fourth search would find what three had not. It set out for 1,000 lines. The linter already refuses unused private code, and nearly every special case has a test that fails without it.
