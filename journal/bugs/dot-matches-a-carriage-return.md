# A pattern's `.` passes the validation for a carriage return

It broke B15: a strict tool's call could pass with a value that the client's own validator refuses.

**Found by** a test that compares the grammar with the validation.

**Cause.** Go's `.` leaves out only the line feed. JavaScript's also leaves out the carriage return, U+2028 and U+2029. The grammar left out the first of those, and the validation none.

**Fix.** The dot is spelled out as a class for both, unless the schema is pydantic's, whose dot is Go's, or the pattern has the flag `s`.

**Test.** `TestAPatternsSpacesAndDigitsAreThoseOfItsWriter`
