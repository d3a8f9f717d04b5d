# After a restore, an invite that was made since the backup could never be revoked

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `invite --list` did not show it, and `invite --revoke bob` revoked a new key of that name while the real invite went on working.

**Cause.** An invite was known only by its file in `invites/`.

**Fix.** The list has every invite of the catalogue, by its key if the file is lost. `--revoke` and `enrol --remove` take that key, or the invite's text. `catch-up` and `--revoke` say when there are such invites.

**Test.** `TestAnInviteWhoseNameIsLostCanBeRevoked`.
