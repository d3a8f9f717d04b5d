# Leads, and what held: the clients and connectors (at 82c33128)

Templates and vocabularies are those in `models/` of the pinned llama.cpp's source, and the 17 templates that the tests use. No trained model was run.

## Leads, with no script

- The templates of Hermes 2 Pro and Hermes 3 drop the words beside an earlier call, and Firefunction's is never shown the tools (by rendering alone; B20).
- With Phi-3's vocabulary, a message with `<s>` is one token longer than Python's prompt (seen). That is probably the intended quoting.
- In the terminal, Alt-Enter puts `^[` in the message, and Esc swallows the next letter or runs it as a command (seen once).
- Not tried: a mock hub, `import --copy`, split models in a scan, Python's client packages, Vercel AI and LangChain, and a reference for hybrid models. The hub's and import's code were read.

## What held

- Six clients on the JavaScript packages of OpenAI (chat and responses), Anthropic and Ollama made 2,091 turns in 80 s: 1,515 finished, 538 were cancelled, and 38 failed with an error of a stopped process or a lost connection.
  One model came from a web server that falsified 3% of its answers and cut 7%. The other was found by `import --scan`, and then damaged twice.
  `serve` was killed five times, paused twice and stopped once. Its llama.cpp process was the target of three kills, and saved contexts of three rounds of damage.
- The replies were judged by a separate implementation of the model and its prompt, with no code of Kestrel or llama.cpp. None of 27,665 tokens was more than 0.15 below the best logit, leaving out near ties in routing, and no count of a prompt's tokens differed.
  At least 396 of those turns reused a context. The last 758 replies were checked only for their length. The checker caught 39 of 40 forged prompts.
- With six real vocabularies, all 24 requests for a schema or a required call succeeded. A mark after the first character of a tag was always taken out again.
- Ten shapes of conversation on about 100 templates lost no message, apart from the cases above and LLM-jp's (by rendering alone).
- 47 of 54 sequences of keys and pastes were sent as expected. Five of the rest are given above or in ctrl-w-deletes-earlier-words; Backspace took only an emoji's variation selector, and Up in a pasted message went to the history. 260 random sequences of editing keys crashed nothing.
