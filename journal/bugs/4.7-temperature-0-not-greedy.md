# At temperature 0 the API applied a repeat penalty from the model's file

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** The reply differed from that of `kestrel run --file`.

**Cause.** The file's recommended settings filled in whatever a request left out, and penalties apply before the greedy choice.

**Fix.** A request with a temperature of 0 takes no settings from the file.

**Test.** `TestTemperatureZeroTakesNoPenaltyFromTheFile`.
