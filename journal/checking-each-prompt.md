# Making sure that a prompt has all of its request

**Decision.** Each request is rendered once with numbered probes at both ends of every message, and in every call, tool and schema. The probes go in before the conversation is reshaped.
If one is missing, other arrangements are tried in turn, and each is kept only if it brings something back. The request is refused if something is still missing. This stands.

## The problem

A chat template is a program, and leaves things out in silence: [tools without a user's message](bugs/mistral-is-not-shown-its-tools.md), [words that we had moved into reasoning](bugs/gemma-is-not-shown-its-words-beside-a-call.md), all calls but the first.
Each earlier check covered one kind of text at one stage, or a fixed conversation while the model loaded.

## Options

| option | |
|---|---|
| look for the real texts in the prompt | Wrong both ways. Templates trim and escape, and "ok" or a tool's name is found somewhere else |
| more fixed conversations at load | Misses whatever depends on the request's shape or words, such as SmolLM3's `/system_override` |
| probes in place of the texts, after reshaping, as before | Misses what the reshaping has moved, and a template that cuts a message at some word |
| fail whenever something is missing | A client sends its history again with each turn, so the conversation would be over |
| **probes beside the real texts, before reshaping, and then other arrangements** | All of ten templates that drop something give whole prompts for five shapes of conversation |

The arrangements, in order: the user speaks first and in turn; the user speaks at all; words are apart from calls; each call is a message; and the tools, the calls or the results are written as text.
Keeping one only if fewer probes are lost needs no table of which cures what. A template that raises an error gets only the first, since the others would talk past a refusal that it means.

A tool's schema has [probes of its own](bugs/gpt-oss-is-not-shown-a-tools-parameters.md). Earlier reasoning is not probed, since templates drop it on purpose. Nor are the tools that `tool_choice` forbids. A picture's mark is a part of its message's text.

## Cost

A whole prompt takes as many renderings as before, but the one with probes is now as long as the prompt. One that lacks something takes up to seven more trials.
A template that refuses only the probes is not checked. A loss that only two arrangements together would cure is refused.
