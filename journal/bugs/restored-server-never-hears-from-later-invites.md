# A restored server cut off the donors who brought the newer catalogue, and confirmed a replaced version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** All donors had been enrolled after the backup, and each needed over 5 s to send the catalogue. The tracker never got it, refused them for good, and confirmed the old version after two minutes.

**Cause.** `serveDenied` had one deadline of 5 s for a whole session.

**Fix.** A refused peer has as long for a catalogue as a member has, while bytes keep coming. Its claim counts too, until the tracker has first been sure.

**Cost.** A stranger can hold its network's one turn for a long frame for three minutes, as a member could.

**Test.** `TestARefusedPeerOnASlowLinkDeliversItsNewerCatalogue`.
