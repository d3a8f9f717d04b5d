# A tool from Ollama's Python package was given a number where it wanted a string

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** For a parameter of type `str | list[str]`, the postcode 90210 came as an integer.

**Cause.** That package writes such a type as `"array, string"`, which is not JSON Schema. No type fitted, so the argument was read as JSON.

**Fix.** A type is split at its commas where the schema is read, for the arguments, the grammar and the validation alike. The model is still shown the schema as the client wrote it.

**Cost.** None.

**Test.** `TestTypesMayBeJoinedByCommas`, and the script `ollama-union-type-is-misread`.
