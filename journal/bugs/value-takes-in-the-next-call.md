# A Qwen3.5 or GLM argument took in the next call

**Fixed.**

**Found by** an outside test of random tool calls.

**How it showed.** One call's string had an unclosed tag of an argument, and the next call's had a stray closing tag. The client got one call, with the other's markup in its argument, and status 200.

**Cause.** The tags of arguments within a value were paired without regard to the calls that they were in.

**Fix.** A value that has the end of a call and then the opening of another must quote whole calls. Otherwise the reply fails.

**Cost.** Such a reply gets a 503.

**Test.** `TestAValueNeverTakesInTheNextCall`
