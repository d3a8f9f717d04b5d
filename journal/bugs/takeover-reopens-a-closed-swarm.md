# A takeover that had missed `--revoke public` opened the swarm again

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** `catch-up` showed "+ invite public".

**Cause.** [The successor's new public ticket](enrolled-successor-has-no-public-invite.md) was not the one that the other side had revoked.

**Fix.** A join closes the swarm if any public ticket is revoked.

**Cost.** None.

**Test.** `TestASuccessorsPublicInviteIsValidAfterAJoinOnlyIfTheSwarmsWas`, and the script `takeover-reopens-a-closed-swarm`.
