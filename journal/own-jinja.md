# Rendering chat templates as Python does

**Decision.** `internal/engine/jinja` is an interpreter of our own. Where Python's Jinja gives a text, it gives the same text or an error. Its depth and sizes are limited, and it can be interrupted. This stands.
We would rather use a library, and the tests would serve to judge another.

## The problem

We used a Go library, behind 357 lines of regular expressions that rewrote a template around the differences that we had met. An outside test then found [nine more](bugs/template-constructs-change-the-prompt.md).
Our own checkers could not, since `run --file` has the same renderer. On reading the library, we saw that it gives a value for whatever it does not implement, and ignores arguments that it does not know.
Nothing could interrupt it, so a slow template ended the process that all of a model's chats share. A macro with no end overflowed Go's stack, which Hermes's real template does with some tools' schemas.

## Options

Each was compared with jinja2 3.1.6. The constructs are 93 lines, each with a few related expressions. We wrote them after reading the old library, so they are aimed at its faults.
The real templates are 168 files from llama.cpp, Ollama's library and the old library's tests, with some repeats. Each got three plain conversations and five with tools or calls, less those that Python refuses.
A cell has the silent differences, and then the errors.

| option | 93 constructs | 479 plain | 746 with tools | |
|---|---|---|---|---|
| ardanlabs/jinja 1.8.0 and our rewriting | 53, 28 | 0, 2 | 26, 4 | as it was, with `tools` undefined |
| more rewriting | | | | Not built. Operators need a parser, and every method and filter would have been ours anyway |
| ardanlabs/jinja 1.14.0 | | | | Not run, since it needs Go 1.27. By its source it has fixed a good many |
| gonja 2.11.0 | 25, 28 | 8, 41 | 363, 75 | The last cell is unfair: we gave it Go's unordered maps, and left its own `tojson` |
| minijinja's Go port | | | | Not tried, since our module proxy refused it |
| **our own** | 0, 0 | 0, 0 | 4, 0 | about 2,700 lines |

Our four differences are one template, of Functionary 3.1. It adds text to text that is marked `safe`, so Python escapes a tool's JSON for HTML. We left that out on purpose, as the old library did.
Of 60,000 random expressions, 8 differed, all by one mistake with a boolean as `attribute`. Fuzzing found no panic in 700,000 templates.

## Where it is not as strict as Python

To raise every error that Python does would refuse requests that work today. Templates meet schemas that their authors did not think of, and add a default of 3 to a string, or take the length of none.
So the package's comment lists a few such cases in which it goes on. With those, every real template that rendered one of our conversations before still does.
Our first list lacked one case: llama.cpp's own template for DeepSeek R1 gives `tojson` a generator.

## Cost

The code is ours to keep. Gemma 4's template renders 1,000 calls and their results in 0.7 s where it took 1.4 s, but [a second rendering with probes](bugs/template-leaves-out-the-question.md) uses that gain up.
Recursive loops, `include`, formats such as `{:>5}`, and rare filters such as `groupby` and `truncate` are errors. The old library stays in `go.mod` only for the real templates in its test data.
