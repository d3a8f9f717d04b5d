# Telling a model's markup from a quotation of it

**Decision.** Where the vocabulary has a token for a tag, only that token is markup, for the parser and for the grammar. Where it has none, a call is made only if it is all of the answer,
and a reply that can be read both ways fails. The parser reads fences and quotation marks only [to fail a reply whose call is plainly within them](bugs/quoted-call-is-made.md). This stands. [The reference](../docs/contributing/engines.md#replies) has the rules and their limit.

## The problem

The parser saw only text, so it told a call that was meant from one that was shown by what surrounded it: fences, indentation, lists, twenty kinds of quotation marks, small letters after `<think>`.
That was 497 lines, and 27 pages in `bugs/` are about them. Most fixes moved the error from one side to the other, and [two](bugs/call-that-may-only-be-shown-is-made.md) [pages](bugs/lower-case-reasoning-is-content.md)
ended by saying that nothing could be done, since "the model's tokens are the same too". Nobody had tested that, and the tests could not: many of their models had a whole call in one ordinary token.

## What real models do

No large model can be run here, so this is from others' vocabularies and reports.

| source | what it shows |
|---|---|
| lists of added tokens in public code | Qwen3 has tokens for `<think>` and `<tool_call>` and their closing tags, but none for `<function=` or `<parameter=`. GLM 5 also has `<arg_key>` and `<arg_value>`. DeepSeek's `｜DSML｜` is a token in the middle of a tag. Many are not called control tokens, so `llama_vocab_is_control` is not enough |
| [llama.cpp 28679](https://github.com/ggml-org/llama.cpp/issues/28679) | Qwen3.5 and later spell `</think>` in ordinary tokens when they write code about it. llama.cpp's parser reads text, and ends the reasoning there |
| [club-3090 72](https://github.com/noonghunna/club-3090/issues/72) | For Qwen3.6, trusting the token alone was not enough to keep a mention of `<tool_call>` in the content |
| [qwen3.8-Flash-DGX 29](https://github.com/blazux/qwen3.8-Flash-DGX/pull/29) | A model that documents its format writes whole calls in a block of code |
| [Ollama 18530](https://github.com/ollama/ollama/issues/18530) | Qwen3-Coder leaves out `<tool_call>` before a call that it means, but still writes `</tool_call>` |

So the old claim is half true. Models do spell tags, and then the tokens settle it. They also quote with the real token, and we do not know how often.

## Options

In b3648076, `test/outside/markup/call-that-may-only-be-shown-is-made.py` has five replies that show a call, for GLM with spelled tags and for Llama, through four APIs, streamed and not, and one required call.

| option | |
|---|---|
| go on guessing from the text | 80 of its 81 answers are wrong |
| the token is always markup, with no further rule | A mention of `<tool_call>` or `</think>` fails the reply, and a quotation in a block of code is run. The reports above show both. Not built |
| tokens first, and the old guesses for the rest | Keeps all 497 lines, and their bugs for Llama. Not built |
| **tokens, three rules that never make a call, and failure in doubt** | 0 of 81 are wrong. The package went from 3,157 lines to about 2,800 |

The three rules are for the real token. An opening tag that no call follows is content. So is `</think>` after a backtick, or after `<think>` in the content. And a call fails the reply if a fence, a backtick
or a quotation mark closes straight after it. Each looks at the characters beside the tag.

For plain text, we first meant to allow words before a call, since Qwen3's template has that form. But "A call looks like this:" is such words, and no rule tells it from "Let me see."
So a model that is taught to call tools in plain text is now told to write nothing else. The price is that Llama's "I will look. {call}" and a bare name now fail, where they were made. [Its other forms](bugs/llamas-other-forms-of-a-call-fail.md) are read if they are the whole answer.
`tool_choice: "required"` always gets the exact form. After `<|python_tag|>` or `<|python_end|>` the token has settled it, and other spellings of one call are still read.

A model tends to repeat the tokens that it is shown. So a tag that a user, a tool or an earlier reply quotes now reaches it as ordinary text. Before, a spelled tag in a reply came back in the next turn as the real token.
A system message keeps its tokens, since clients teach formats there. What this gains on a trained model has not been measured.

Kimi-VL's `◁think▷` is an exception to "no reasoning in the template or the vocabulary, so no parser". The family's entry names it, and nothing else begins so.

## How the parser gets the tokens

It could have been rewritten over lists of tokens, but tags, names and JSON share tokens freely, and every pattern works on text. Instead a noncharacter is put before each real tag, in the reply and in the
family's patterns alike, and taken out of ordinary text. A tag that the vocabulary lacks has no mark in either, so one parser serves both kinds.

## The grammar: llama.cpp's rules for tokens crash

A grammar of characters lets a model spell a required call, which the parser would now pass on as content. It also takes a spelled `</think>` for the end of the reasoning.

| option | |
|---|---|
| GBNF's `<[id]>` and `!<[id]>` | Built first, from llama.cpp's current documents. It passed for Qwen3 and GLM, and on the random models. For DeepSeek V4, the pinned v0.9.0 ended the process with an uncaught exception. Our reading: when a token begins under a rule for characters and runs on into a rule for tokens, the mask allows it and accepting it then fails. `">` before a value is such a place in ordinary use. Later sources refuse those tokens |
| **a control character in place of each tag** | The grammar stays one of characters. The sampler shows it that character's token in place of the tag's, and rules out ordinary tokens that have one. No family needs more than 8 of the 13 |

The cost is one pass over the vocabulary at a model's first grammar. A JSON string under a grammar cannot hold a tag's token, so the model must spell it there.

## What a second reading found

| reply or request | what happened | now |
|---|---|---|
| JSON with a tool's name after a closed call | [It was made as a second call](bugs/json-after-a-call-is-made.md) | content |
| a call, and then `</think>` that nothing opened | [The draft was made](bugs/draft-in-unopened-reasoning-is-made.md) | fails |
| a mention of a tag that the vocabulary calls a control token | [The tag was dropped](bugs/control-tag-is-dropped-from-content.md) | shown |
| a tool named `think` | [Stray bytes reached the model under BPE](bugs/tool-named-think-is-garbled.md) | whole |
| an indented call in plain text | It failed, although only its white space differed | made |

The stand-ins held on a generated byte-level BPE vocabulary, for six families. A model that would write a stand-in's character is refused that token, so the character never passes for a tag. No published vocabulary has been tried.

## The test models

A reciting model chose each token from the one before, so no token could come twice, and gpt-oss's second `<|message|>` had to be spelled. It now also attends to the latest ordinary token, so every family is tested on llama.cpp with real tokens throughout.
