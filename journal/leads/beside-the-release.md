# The new build beside 82c33128: what held, and leads

## What held

- **APIs.** 959 random requests to both builds (OpenAI's three, Anthropic's and Ollama's two; streams, tools, schemas, stops, samplers) got the same status. 933 had the same body. Of the other 26, the seven that were read were a reply that ends at a second call (six), and sampled text under a grammar.
- **Templates.** 29 conversations on 17 real templates: none is newly refused. The prompts' lengths differed only for `xhigh`, `enable_thinking: true`, and nulls in a tool's schema on Nemotron.
- **Commands.** About 85 commands, alone and through `serve`: no field of JSON and no metric has gone. New commands work through a `serve` of 82c33128.
- **Folders** of 55b2be3, 9144a3cb and 82c33128 (public, private, once private), with pulls, imports, settings, a killed export and a killed donor, gave the same lists and offline replies. Moves of 82c33128, whole, stopped or killed, went on to the right file. Conversations kept their version, or were refused.
- **Faults.** Six clients on fledgling with a cache of 3 MB, under 33 kills, stops, pauses, moves and refused removals: 231 whole replies, all equal to 82c33128's. The rest were cancelled, or failed openly.

## Seen once, with no script

- A long prompt that was sent to 82c33128 with `--saved-contexts` was computed again after the upgrade, with the same logits.
- A byte order mark in piped text no longer reaches the model, so the reply differs.
- `--listen :http-alt` worked on 82c33128, and is refused. So is that port in `config http`.
- The temporary file of an export of 55b2be3 that was killed stays. A model of a swarm that 55b2be3 had left does not run offline, on that build either.

## By reading only

- `/set think` through a `serve` of 82c33128 should give the template the level "on".
- An offline chat with a cache over its cap may begin privacy too.

## Not tried

The vendors' client packages (all requests were plain HTTP), the page's conversations in a browser, services, web models, split models, and real vocabularies.
