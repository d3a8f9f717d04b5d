# Learning a template's markup by rendering it

**Decision.** Where the table of families does not read a template's calls back, the patterns are derived from renderings, and kept only if they read an awkward call exactly. This stands. It covers fewer families than llama.cpp does.

## The problem

Tools were refused for any model outside the table, MiniMax M2 and Tencent's Hy3 among them, and each new family needed an entry. Worse, a signature in a template's source [could pick the wrong entry](bugs/call-loses-its-line-ends.md).
A source says little anyway: Hy3's builds every tag with `format`.

## How it works

A reply of words shows where the model's turn begins and ends. A reply of two calls, each with two arguments, shows the rest: what comes before or after both calls is a call's pattern, and what remains encloses them.
The same holds for the two arguments. Texts are compared by whole tags and words, since `<invoke` and `</minimax:tool_call>` share a character that belongs to neither's end.

The result is a `dialect` like those of the table. So the parser, the grammar, and the rules for quotations and for replies that are cut short are the same code.

| option | result |
|---|---|
| more entries in the table | Exact, but always a release behind |
| keep the family's tags, and learn only their white space | Commit b63f1b99 did that. It fixed MiMo and gained no family, and deriving replaced it |
| derive everything, and delete the table | The table knows what no template shows: second forms that models write, types of values, headers, and the recommended sampling. And GLM's turn has no tag at its end, so nothing says where its calls stop |
| **the table first, and then deriving** | No template that worked has changed: 101 real ones give the same prompts at every level of reasoning |

## What was checked

Deriving gives the table's own patterns for six real templates, of Qwen3, Qwen3-Coder, Qwen3.5, Ministral, Laguna and Nemotron 3. MiniMax M2's, Hy3's and Seed-OSS's layouts are tested on templates of our own that have the same markup.
Their real templates were not at hand to run, and no trained model of a new family has made a call.

Of 6,000 random layouts, 2,397 were accepted at first, and 20 of those misread their own calls. Nearly all ended with a tab, which was not trimmed. One left its calls in the content, since a letter came before its first tag. Both causes are fixed. One layout that opens an argument with a closing tag is still accepted, and fails with an error.

## Ids, lists and Python

Three more shapes needed no reader of their own. An id is a slot whose text is thrown away. In a list, the bracket is taken for the start of the first call, and a later call is the dialect's second form.
Keyword arguments become a dictionary, for the reader of Python's values that we had; the grammar changes only the outermost object's punctuation.

**They are tested only on templates of our own.** We still could not get those of Solar Open or MiniMax M3, or one of LFM2 that shows a call, so none of the three is known to work.
A template that prints strings without escapes stays refused, since its calls cannot be read back.

## What is still refused

| markup | as in | what it would take |
|---|---|---|
| ids of nine characters | Mistral Small 3.2 | giving the template ids of the form that it demands |
| tags named for their keys | MiniMax M3 | a notation of their own, as Gemma has, and the schema's type for each nested value |
| none, since the template never shows a call | Phi-4 mini, LFM2.5-VL | an entry in the table |

## The count

We have 103 real templates, from the two packages that the tests use. 29 show a call, which is read back exactly. 63 have no markup for calls, and are taught one. Of the other 11, five are Granite 3's, which now have an entry.
Six are refused: LFM2.5-VL, FireFunction, GLM-4 9B, Nemotron Mini and two of Phi-4 mini. None of those is a mixture of experts, but LFM2 has relatives that are.
llama.cpp's own 65 templates are in its repository, which we could not get, so that count was not repeated. Nor could we get Solar Open's template or a model of LFM2, and we wrote no reader from memory.

Granite 3.1 1B is the first trained model to call a tool here. It showed two things that its template does not: it writes `<tool_call>` in plain text, though it is asked for the token `<|tool_call|>`, and it puts the arguments before the name.
