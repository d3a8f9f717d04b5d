# Working in the programs that people use

**Decision.** Kestrel speaks OpenAI's, Anthropic's and Ollama's APIs from one core, keeps slow requests alive, and is tested with those companies' own clients. This stands.

**Problem.** The API had plain chat completions only. Of 57 checks with real clients, 33 failed. And a first token can take an hour, while
Node's `fetch` gives up on a silent server after 300 s.

## Three APIs, one core

Package `api` reads a request strictly, runs the chat in a goroutine, and calls a `Stream`'s five methods from one loop. The packages for OpenAI, Anthropic
and Ollama only translate, so their encoders need no locks, and each keeps a client waiting in the same way. The earlier design wrote from the engine's callback and from a
timer, under a mutex. That was enough for a comment line, but in two of the APIs a sign of life may come only after an opening event.

The tests put eight clients behind one function and run each check on all, streamed and not: 169 checks in 19 s, of which 11 s is one deliberate pause.
Most run against a chatter in a swarm, with llama.cpp and Qwen3's real template. A model cannot break off on cue, so about 70 use a scripted chatter behind the same handlers.

## Keeping a client that does not stream

| option | result |
|---|---|
| silence | Node's clients give up after 304 s |
| `102 Processing` every few seconds, which would keep the status free | tried: Python's `urllib` fails with "HTTP Error 102", and OpenAI's package still times out, since its own timer runs until the final headers |
| status 200 at once, then spaces | not tried: every failure would lose its status, such as "no reachable holder" after 60 s |
| **90 s of silence, then status 200 and spaces** | chosen |

After the spaces a failure can no longer have a status, and an error in a body with status 200 looks like an empty reply. So we write the error and cut the connection.

Both cases were run with all 16 clients (eight, streamed and not):

- With `kestrel serve --token-time 660s`, the first token came after 1,320 s, and 15 got their reply. Anthropic's unstreamed call did not. By its source, it limits the whole
  request to ten minutes and then tries again. No server can help that: stream, or raise its `timeout`.
- With `--patience 110s` and no seed, all 16 raised an error. Nine gave our words. The other seven said only that they were cut off, so the node now logs the reason.
  Anthropic's unstreamed call tried three times first, and took 343 s.

Streams need more than a comment line. Ollama's are lines of JSON, so they get an empty piece; Anthropic's get `ping`; and responses get
`response.in_progress`, for clients that time the gap between events.

## What real agents added

The packages all passed at the first run, and we guessed that agents would too. Codex 0.177 failed at its first request: it groups tools in namespaces, which we now flatten
to `namespace__name` and restore in the reply. It also offers a hosted `web_search`. We refuse that by name, because dropping it would ignore a setting silently, and the
documents give the line that turns it off. Then Codex (responses) and pi 0.73 (chat completions, and Anthropic's messages) each made a call, wrote a file and finished the turn.
The model was a scripted one, with a proxy that switched to a second script after the tool's result, so this tests the protocol and not any model's skill.

## The terminal

| line editor | |
|---|---|
| `golang.org/x/term` | already a dependency, but by its source a paste comes back line by line, and Ctrl-C cannot be told from Ctrl-D |
| **reeflective/readline** | edits a paste as one message, searches history, reads `.inputrc`. A paste of 3,000 lines with wide characters arrived exact |

Its probe of the cursor's position waits for ever on a terminal that does not answer, so it is off. The tests run in tmux and check what was sent by the reply,
which must equal the reference's for exactly that text.

A conversation lends its chatter to other commands, and waits for their calls before it exits. A single `run MODEL PROMPT` still does not, since it would be gone a moment later.

## The page

Conversations are in the browser's storage and not in the data folder. Anyone with the key can open the page, and they should not see each other's chats.
The cost is that they belong to one browser and one address.

A model's text passes three guards: raw HTML is shown as text, DOMPurify allows a short list of tags, and the content policy forbids loading anything. Pictures become links,
since fetching one would tell its server something of the conversation.

Looking at the screenshots found what the tests had not: a donor's page said "only a chatter runs models", because the forecast had been asked of the donor.

The public page has its own port and no script, and is rendered at most every 2 s. Opening up the operator's page instead would have let any stranger make the tracker count every slice at will.
