# What the chat APIs accept from coding tools

**Decision.** A history is never refused for what the model cannot be given: it is told in words. A setting is honoured, or ignored if it cannot change the reply, or refused by name. An unknown field is judged by its value and its name, wherever it stands. This stands.

## The problem

Five real clients ran against the APIs, with a scripted model that called their tools for reading a picture, patching a file and finding more tools.

| client | before | after |
|---|---|---|
| Claude Code 2.1.361 | 400 after the picture, in five retries and every later turn | finishes |
| Codex 0.183, as it is installed | 400 at once, for its search of the web | finishes |
| Codex 0.183, with a name of OpenAI's | 400 at once, for its `custom` tool | finishes, and the patch is applied |
| opencode 1.19.6 | 400 after the picture | finishes |
| Qwen Code 0.15.10 | finishes | finishes |

The other fields were taken from the types in OpenAI's and Anthropic's JavaScript packages.

## Options

- **Ignore every unknown field,** as most servers do. Nothing would break when a client changes, but a new sampler or format would be dropped with status 200. Rejected.
- **List the harmless fields.** That was the first fix, and it lasts until a client's next version. So an unknown field also passed if it was off, or was named for caching, billing, routing or logging. A near miss never passes.
  A new setting that is on is refused. That is the one case in which a client's update can stop a chat, and the error names the field.
  The rule is a guess from a name. `add_bos_token: false` and `cache_type_k` passed it, and listing such names left the next one to be ignored. So `false` now passes only under a name that is known to be off by default, or that says so, as `disable_` does.
  Names with "cache" and empty objects [passed in the same way](bugs/empty-schema-and-guessed-fields-are-ignored.md), so those are lists too.
  The five recordings and the vendors' packages send no other.
- **Take unknown fields in a message or a tool for notes.** All that had been listed there were, and e4034fa7 ignored them. Content under a wrong name was then dropped with status 200. Two patches followed: a list of 37 names for content, and a rule for a message that has nothing else.
  Neither could say that the next unknown field is harmless, so both went, and the short lists came back. The five recordings and the packages of `TestRealClients` pass unchanged.
- **Refuse a picture only in a user's message.** That was the first guess, and it fails opencode, which puts a tool's picture in a user's message after the result. So a message just after a result is let through too.
- **Refuse `web_search` always.** Codex then needs a setting. **Drop it beside other tools,** as e4034fa7 did: the model may then invent what it was meant to look up.
  Codex sends `external_web_access: false`, which OpenAI defines as a search of the server's own store of pages. Ours is empty, so we can honour that: the model is told that a search finds nothing. A live search is refused.
- **Ignore the hints of `/infill`.** They change where a suggestion ends, so `n_indent`, `t_max_predict_ms`, `samplers` and `response_fields` are now honoured.

## Signs of life

The libraries drop comments and pings, so a stream now gets an empty piece too. In Anthropic's format that needs an open block.
An early `message_delta` would leave the finished message exactly as it is, but the format has that event only after the blocks, and a client may take it for the end. So a block is opened by a guess, and a wrong guess leaves it empty.
