# Leads, and what held: clients, templates and web connectors (at b264c072)

## Seen, with no script

- With a split model whose server had damaged dense weights, a chat failed after 78 s, where the patience is 60. With a single file, one lasted over 90 s, so its connection was cut. Each was seen once. The log of the first shows no failed download in its last 57 s, so a server that recovers may not be asked in time.
- Firefunction 2's real template never shows the tools, and the status is 200. The journal's leads say that nothing checks this.
- A schema with the number `1e999999` is refused as "not a JSON object".
- `run MODEL PROMPT` accepts an argument that is not UTF-8, although it refuses the same bytes from a pipe.

## Not tried

- OpenAI's o200k and cl100k vocabularies have a token of a space and the byte EF. So a `Break` that begins a name, after a space of the template's, should stay in the prompt. The client packages include those vocabularies, in js-tiktoken.
- `inOrderOf` drops the `name` of a tool's result. A template that reads `message.name` would lack it.
- `hf:OWNER/REPO:Q4_K_M` should fail where only the folder has the quantisation in its name.
- Typed conversations in the terminal, tool loops under load, HTTPS and proxies, and grammars over a vocabulary of real size.

## What held

- Eight clients at once, with the JavaScript packages of OpenAI, Anthropic and Ollama, streamed and not, on two models: 2,181 right replies, 733 cancelled requests, no wrong reply and no error. The longest took 3.6 s.
  That was with saved contexts, `--parallel` 1, 2 and 4, `keep_alive: 0`, `stop`, `run`, and two kills between the rounds. Replies were compared by text with those of a lone chat; the 24 conversations had 15 different ones.
- Seven conversations on each of 49 real templates, through the API: 207 had the logits of Python's prompt, 40 were refused for unknown markup, and Python refused 27.
  The other 69 differed where Kestrel reshapes messages or hides the date on purpose, and only their lengths were looked at. In no accepted conversation was a message, an argument or a result lost.
- 16 of 32 lines of rarer constructs gave Python's prompt, and one an error. One more is the stated exception for safe text. The rest are on the page loop-filter-is-judged-too-early.
- Invalid UTF-8 in schemas and arguments crashed none of four pre-tokenizers. Nor did 14 extreme schemas end a bystander's chat: long chains of references, 20,000 brackets, repeats of nothing and huge bounds.
- `share hf:…` of a split model signed the right version, and a friend got the right reply, from a hub that was gated, renamed, squashed or limited, or that failed one request for a part. So it did with a CDN whose links expire or work once, that sends short ranges, or that drops connections. The token never reached the CDN.
