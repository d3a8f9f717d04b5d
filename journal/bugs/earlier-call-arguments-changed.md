# The arguments of earlier calls were changed on their way back to the model

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** A 20-digit id was rounded, and with Qwen3.5 a null became an empty string.

**Cause.** The Jinja library holds large integers as floats, and prints None as nothing.

**Fix.** A large integer keeps its digits, and `string` and `tojson` print as Python's do.

**Test.** `TestAnEarlierCallsArgumentsAreShownAsTheyWere`.
