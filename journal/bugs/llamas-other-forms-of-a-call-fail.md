# A reply that was nothing but one of Llama's usual calls failed

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** A call with `"type": "function"`, in a list, or with a last semicolon got 503.

**Cause.** A call in plain text was read only in the template's exact form, although the rule that it must be the whole answer already rules out a quotation.

**Fix.** A whole answer is read in any order of its keys, in a list, with a last separator, or as a list in Python. It must still have arguments, since `{"name": "x"}` may be data. Under a schema only the exact form is a call.

**Cost.** An answer that was meant as data, and is exactly such an object with an offered tool's name, is now a call. It failed before.

**Test.** `TestEachOfLlamasFormsIsACallAndNeverContent`.
