# `kestrel join` copied a named invite into a running node's settings file, which others could read

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** It did not name the file either.

**Cause.** The fix for a `join` in that file replaced the value.

**Fix.** It removes the setting instead, and says from which file.

**Test.** `TestJoinOutranksASavedInviteAndWarnsOfTheVariable`.
