# Leads, and what held: prompts, the engine and starting to donate (at bc03dde0)

## By reading only

- `kestrel donate` beside `serve` prints nothing while it waits, and admits new chats meanwhile, so overlapping chats can keep it waiting for ever.

## Seen, with no script

- `config cache --json` now prints `"unlimited"` where the saved value is 0, which may surprise a script.

## Not tried

The pages in a browser, the public page's figures, the vendors' client packages (all requests were plain HTTP), BPE vocabularies, a GPU, other architectures than qwen3moe, and `config disk --force`.

## What held

- Ten conversations on each of 49 real templates, beside b264c072, with tools, named results, reasoning on and off, and parts of tokens at the edges of texts: 420 had the same logits and 60 the same error. Four differed, and now equal Python's. Six are Firefunction's intended refusals.
- A Q8_0 model, four kinds of cache and eight prompts, four at once: all 32 replies equalled b264c072's, with no false overflow.
- Of 120 chats, four at once, the 55 with a NaN token failed, and the other 65 got the right reply.
- In 60 s with 108 abandoned slow schemas, all 134 simple schemas and 259 plain chats were answered. Those clients paused between requests.
- Five chats over three APIs ended whole before donating began, in two runs of two in which a reply was being computed throughout.
- Both spellings of Shift-Enter, and Alt-Enter, gave the logits of a message with a line break (at 9d43ef97).
- `config` takes and shows `unlimited` for `cache` and `max-upload`.
