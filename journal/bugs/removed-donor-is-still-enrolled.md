# `enrol --remove` succeeded, but the donor went on counting

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Donors that were enrolled by name were on trial with a new tracker, and `enrol --present` enrolled them again by id. Removing the name left the id.

**Cause.** The command took every donor that did not count for one that was not enrolled.

**Fix.** A tracker tells the operator each member's invite. `--present` passes over a donor whose invite is enrolled, and `--remove NAME` also removes the id of any connected donor with that invite.

**Cost.** The protocol is version 11. A donor that was enrolled twice and is away cannot be matched with its id, and the command says so.

**Test.** `TestWhichOfThePresentDonorsAreEnrolled`, `TestRemovingADonorByNameRemovesItsIDToo`, and the script `removed-donor-is-still-enrolled`.
