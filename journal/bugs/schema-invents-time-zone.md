# Under a schema, a model was made to invent a time zone

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A model that wrote `2027-01-07T09:00:00` was made to add `+00:00`, which names another instant, and the status was 200.

**Cause.** The validation allowed a time without a zone, but the grammar did not.

**Fix.** The grammar allows it too.

**Cost.** A client that needs a zone must say so with a `pattern`, as current versions of zod do, or reject a reply that has none.

**Test.** `TestAGrammarDoesNotInventATimeZone`
