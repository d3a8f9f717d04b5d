# Leads, and what held: a chatter's everyday commands (at dd2982e7)

The one find is chat-and-export-starve-each-other-under-a-cap, whose page has its own runs.

## Seen, with no script

- With no source and a small cache, chats use up their patience one after another. With `--patience 10s`, six chats on three models failed after 10 to 52 s, and after 10 to 21 s with twice the cache (one run each; B12).
- `export MODEL new/` writes a file named `new`, and `export MODEL -` one named `-`. An export to a dangling symbolic link replaces the link.
- `run t` finds the model `t:q4`, but `pull t` and `rm t` only suggest it.
- `import` of a named pipe says that the drive does not answer.
- The rates `5MBit`, `5MBit/s`, `5MBps` and `Unlimited` are refused, with a message that gives the right form of a rate.
- `config max-upload 1,000` is saved with no remark, although it has no unit. `context 032768` is refused and `010` is taken, so a leading zero probably means octal.

## What held

Seven clients used plain HTTP on OpenAI's chats and responses, and on Anthropic's and Ollama's APIs, streamed and not, with stop strings and cancellations.
Every reply, or the part that had come, was compared with `run --file`. None was wrong, and no export differed.
"Commands" are `export`, `pull`, `import --copy`, `rm`, `stop`, `run` and `config cache`, at random beside the chats.

| models | room | beside the chats | right | cancelled | remarks |
|---|---|---|--:|--:|---|
| two on llama.cpp, one synthetic | 480 kB | | 282 | 136 | 762 rightly refused, since two models needed 544 kB |
| the same | 550 kB | | 1,347 | 342 | |
| the same | 700 kB | commands, `--memory 100kB` | 385 | 133 | |
| the same, under `donate` | 1 MB | commands, kills and stops | 67 | 27 | the harness left the node down, after a command held its folder at a restart |
| the same, with that mended | 1 MB | commands, 13 kills, stops and pauses | 398 | 101 | the errors were those of a stopped process or a lost connection |
| two synthetic, slices of 1.5 MB | 2 MB | | 503 | 191 | |
| the same | a disk of 9 MB | commands | 128 | 58 | |
| the same | 5 MB | commands | 222 | 85 | |
| the same | 5 MB | `max-download` | 29 | 16 | |
| the same | 5 MB | both | 1 | 6 | **hung: the find** |
| the same | 5 MB | both | 30 | 15 | |

- While the find was narrowed down, chats and exports under a cap also ended in three of five runs at 20 MB/s with a cache of three experts, and in three runs with a short prompt and room for 9 to 26 experts. Five runs with chats alone all ended.
- Six random walks of 2,898 steps in all used `pull`, `import`, `import --copy`, `export`, `export --move`, the three forms of `rm`, new versions that share weights, moved and deleted files, and kills of `serve`.
  No whole model was lost, no file was changed, and 904 offline exports were exact. Nine earlier walks are left out, since their harness misread the commands' output.
- 15 awkward values in a tool's argument came unchanged, with the templates of Qwen3, Qwen3.5 and GLM, through four APIs: 180 of 180, none streamed. A first run failed in the harness.
- The README's `demo`, `go install`, `generate`, `share`, `run LINK` and `rm` worked in a clean clone with an empty home. Go's caches were already filled.
- Of 25 spellings of config.toml, 19 gave the same settings, 4 were refused with the cause, and 2 differed on purpose. A first run compared a time stamp too.
- Of 20 spellings of piped text, 9 gave the same reply, 10 had other text on purpose, and decomposed accents gave another reply.

## Not tried

Client packages in Python or JavaScript, streamed tool calls, typed conversations, the chat page, web servers and hubs, split models, and `make test`.
