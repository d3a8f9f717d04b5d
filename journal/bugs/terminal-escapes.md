# A tracker or an operator could send escapes to a volunteer's terminal

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** A catalogue with an escape in a model's engine was accepted, and `kestrel status` printed a tracker's names as they came.

**Cause.** Only members' strings were checked.

**Fix.** A status or a catalogue with a control character in such a name is refused.

**Test.** `TestAStatusCannotCarryATerminalsEscapes` and `TestAnEnginesNameCannotCarryATerminalsEscapes`.
