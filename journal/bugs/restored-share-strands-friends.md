# A link with a swarm's new address said "Joined" and did nothing

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The link was dropped if the host was off at that moment. It was ignored for good if the host had been restored from a backup, since its epoch looked no newer.

**Cause.** An invite's addresses were used only if its epoch was confirmed and higher than the catalogue's.

**Fix.** A listed tracker is also tried at the addresses that the invite gives for it, which is safe because a handshake checks the id. An unconfirmed link adds its addresses to the saved invite.

**Cost.** A node whose invite is older than a move also dials the tracker's old address.

**Test.** `TestANewAddressIsKeptWhileTheHostIsOff`, `TestAListedTrackerIsAlsoTriedAtTheInvitesAddress`.
