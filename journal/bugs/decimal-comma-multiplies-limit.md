# A limit with a decimal comma was taken as ten or a hundred times as much

**Fixed.**

**Found by** an outside test of the commands and the chat programs.

**How it showed.** `config monthly-cap 2,5GB` succeeded, and set a cap of 25 GB.

**Cause.** The parser deleted every comma.

**Fix.** A comma is accepted only between groups of three digits, and `config` then says how it has read the size. The error for a rate names the fraction too.

**Cost.** A node that has such a value saved refuses to start until it is corrected, and says which it is.

**Test.** `TestBytes`, `TestBytesPerS`, `TestConfigSaysHowItReadsAComma`.
