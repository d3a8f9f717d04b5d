# Leads, and what held: the fixes of the engine, the APIs and the terminal

The checks ran at cfbda458, unless they say f6bcb2f3. The 103 templates are those of the tests' package, and of github.com/ardanlabs/jinja v1.14.0. The scripts use the pinned v1.8.0, which lacks Beam's. No trained model or published vocabulary was run.

## Leads, with no script

- With the parser alone: under `parallel_tool_calls: false`, two calls that only a closing fence follows now make the first. Read whole, that reply fails.
- Shift-Enter as `ESC [ 27 ; 2 ; 13 ~` is dropped, which joins the words beside it. Ctrl-] and then PageDown swallows the next read, and Ctrl-] before a burst of CJK characters loses one more than its argument. Esc and then `OK` or `[1]` loses those, as it did. Each was seen once.
- By rendering alone, at f6bcb2f3: for 21 templates, a conversation that ends with the assistant now gets a user's message `...`. That is intended, but differs from Python.
- By reading: piped text whose first character was cut by `tail -c` is now refused, and a template that takes memory counts against another that runs meanwhile.
- Not tried: the APIs' client packages, streams and stopped `/v1/responses` (only read), damaged libraries, large saved contexts, hybrid models, a GPU, Windows, and the templates in llama.cpp's source.

## What held

- **Templates, by rendering alone, at both commits.** 103 templates and 72 conversations were compared with 82c33128, and where possible with Python's Jinja. Apart from the finds and the `...` above, no prompt that equalled Python's has changed, and no conversation is newly refused. 20 of those conversations tried to forge a token from parts, and none did.
  Of 756 odd schemas on 41 templates, only those with a keyword of the wrong type newly fail, on three templates. 1,401 messages, 400 calls or 1.8 MB took at most about a second on 19 templates.
- **Grammars.** 686 random schemas with unions, tuples and references got the same status and sampled text from 82c33128 and the new program: 573 replies, 95 refusals and 18 failures.
- **The sampler.** 42 extreme combinations of biases, penalties, temperatures and a grammar gave a reply or a clear error, in one process.
- **Turns.** Seven clients on caches from 700 kB for a model of 3.6 MB, with small `--memory`, saved contexts or a slow link: 335 of 335 replies equalled those of a lone chat, beside 111 cancelled requests. Nothing hung or restarted.
- **Tokenizing.** 3,600 requests from 12 clients leaked no threads or memory. Runs of up to 280,000 characters and U+FDD1 came back exactly under four pre-tokenizers, 48 of 48.
- **Large requests.** Up to 12 at once, of 15 MB each, did not stop another chat's long rendering.
- **Libraries.** Relative `--data`, `--file` and `--llama-dir`, a linked folder and a deleted current folder all worked.
- **The terminal.** 30 sequences of keys and pastes, and 36 of word commands at f6bcb2f3, crashed nothing. Pastes after Ctrl-V, Esc, Ctrl-X and Ctrl-] arrived whole.
