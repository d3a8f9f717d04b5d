# `join` with a fresh invite saved nothing beside a donor whose invite was revoked

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It failed, and said that the invite had been revoked.

**Cause.** An invite was saved once the models had been listed. The running donor did that, with its old invite, and had never been sent a catalogue.

**Fix.** If the running program cannot take the new invite and cannot list the models, `join` tries the invite at a tracker itself, saves it, and asks for a restart.

**Test.** `TestAFreshInviteIsSavedBesideADonorThatIsShutOut`.
