# After a takeover, a copy of the root key stayed on the server

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** A thief of the data folder overruled the successor.

**Cause.** The key was copied to `root.pem`, and its first file stayed.

**Fix.** That file is deleted once the takeover is saved, and `--stolen-folder` warns of one that an earlier build left.

**Cost.** None.

**Test.** `TestASuccessorThatWasAwayAsksTheDonorsWhenTheServerIsGone`, and the script `takeover-leaves-a-second-root-key-on-the-server`.
