# While a `host` of an earlier version ran, every `config NAME VALUE` failed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The setting was saved, but the command said that the tracker did not answer.

**Cause.** Every setting was sent to the tracker and the seed, and an earlier version has no socket for that.

**Fix.** They are told only of the settings that they have. For those, the error is true.

**Test.** `TestAVolunteersSettingNeedsNoAnswerFromAHost`.
