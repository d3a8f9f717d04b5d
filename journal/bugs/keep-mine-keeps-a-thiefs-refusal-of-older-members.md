# `catch-up --keep mine` kept a thief's refusal of older members

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** They were told to upgrade, and nothing lifted that.

**Cause.** The new field for the oldest protocol was merged as a maximum, even from a dismissed side.

**Fix.** It is merged like any other change.

**Cost.** None.

**Test.** `TestDismissingAThiefsChangesLetsOlderMembersInAgain`, and the script `keep-mine-keeps-a-thiefs-refusal-of-older-members`.
