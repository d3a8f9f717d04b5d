# gpt-oss and Qwen3-Coder were not shown much of a tool's parameters

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The prompt lacked the fields of a list's objects, all behind `$ref` or `anyOf`, and nested descriptions, with status 200.

**Cause.** Those templates write `any` there. [The same fault](gemma-is-not-told-of-parameters.md) had been fixed by a description of Gemma's notation alone.

**Fix.** Each request's schemas are rendered with a probe in every name, allowed value and description. If one is missing, that tool's whole schema follows its description.

**Cost.** One short rendering for each request with tools, and about twice the tokens for such a tool. Bounds such as `minimum` are not probed, or nearly every tool would pay that.

**Test.** `TestEachTemplateShowsAllOfASchemaAndAPlainOneOnlyOnce`.
