# A Qwen3.5 argument whose tag was not closed took in the next argument

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** A path arrived as `a<parameter=text>` and the file's text, with status 200.

**Cause.** A tag in the middle of a line was always taken for part of the value.

**Fix.** A call cannot be read, and fails the reply, if a value ends within the unclosed tag of an argument that the tool has and the call otherwise lacks.

**Test.** `TestAnArgumentThatIsLeftOpenDoesNotTakeInTheNext`
