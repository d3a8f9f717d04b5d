# Plain JSON after a closed call is made as a second call

A reply made one call, and went on with `{"name": "write", ...} is what I would send next.` The client was given both calls.

**Found by** reading the code, and then shown by the test.

**Cause.** Models sometimes put several objects within one pair of tags, so both tags were optional for every call after the first.

**Fix.** Once a call has been closed, the next needs the token of its opening or its closing tag.

**Test.** `TestJSONAfterAClosedCallIsNoCall`
