# `catch-up --keep swarm` ended a successor's public invite

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** All who had joined with it were refused.

**Cause.** The successor kept its servers, but not [its new public ticket](enrolled-successor-has-no-public-invite.md).

**Fix.** It keeps that too.

**Cost.** None.

**Test.** `TestASuccessorsPublicInviteIsValidAfterAJoinOnlyIfTheSwarmsWas`, and the script `keep-swarm-ends-a-successors-public-invite`.
