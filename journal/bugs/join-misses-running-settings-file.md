# `kestrel join` left a revoked invite in the file of a donor that ran with `--config`

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** After the restart that it advised, the donor was still shut out.

**Cause.** The command changed the setting only in its own settings file.

**Fix.** It also does in that of the running node, or of the folder's service.

**Test.** `TestJoinOutranksASavedInviteAndWarnsOfTheVariable`.
