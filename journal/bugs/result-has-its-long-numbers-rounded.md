# A long id in a tool's result reached the model as another number

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** 1234567890123456789 arrived as 1234567890123456800, and `<` as `\u003c`.

**Cause.** A part of an unknown type was decoded with floating-point numbers, and encoded again for HTML.

**Fix.** Numbers keep their digits, and nothing is escaped that JSON does not require.

**Cost.** None.

**Test.** `TestAResultLosesOnlyWhatIsEncoded`.
