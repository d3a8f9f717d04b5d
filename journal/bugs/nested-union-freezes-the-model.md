# A short reply under an ordinary recursive schema froze the model for everybody

**Fixed.**

**Found by** an outside test of the clients, with a scripted model.

**How it showed.** A calculator's schema had a union of four objects `{left, op, right}`. A sum of ten numbers got no answer in 40 s, and nor did the next plain chat.

**Cause.** Each alternative had a rule of its own, although all began with `left`. llama.cpp keeps a stack for every reading of the text, so there were four to the power of the depth.

**Fix.** An object or an array is now a chain of `tail`s, and a union merges its chains member by member. A member that several alternatives have is read once, and they part only where they differ.
That alone would have merged nothing, since each `left` is another place in the schema and had its own rule. So rules are now found by what a part says, without its descriptions, and through bare references, which zod puts in place of a repeated part.

**Cost.** Alternatives with many optional members can make the merged grammar large, so merging stops after 20,000 steps. Members of one name whose schemas overlap but differ still have several readings, which only a bound on each step of the grammar can catch.

**Test.** `TestANestedUnionHasOneReading` counts readings for five kinds of schema. `TestAUnionAllowsJustWhatItsAlternativesDo` checks 200 random unions. The script is `nested-union-freezes-the-model`.
