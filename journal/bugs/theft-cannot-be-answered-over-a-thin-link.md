# The answer to a theft never reached a remote tracker over a thin link

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A thief had removed the seed and revoked the invite. `rotate-key --stolen` succeeded, and two minutes later the tracker still had the thief's catalogue.

**Cause.** That of [restored-server-never-hears-from-later-invites](restored-server-never-hears-from-later-invites.md).

**Fix.** The same.

**What failed.** Giving more time only after a Hello with a higher version. The command sends no Hello.

**Test.** `TestARefusedPeerOnASlowLinkDeliversItsNewerCatalogue`.
