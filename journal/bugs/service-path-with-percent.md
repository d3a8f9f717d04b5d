# `service install` did not escape `%` or `\` for systemd

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The unit was refused, or named another folder.

**Cause.** The service library escapes only quotes and spaces.

**Fix.** `%`, `$` and `\` are doubled.

**Test.** `TestSystemdExpandsNothingInAnArgument`.
