# A volunteer who heard of a theft while its disk was full ran the thief's model by its bare name afterwards

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It had made the empty file that marks the theft, but could not save the new catalogue. Its next offline chat got the thief's reply.

**Cause.** The mark counted only if the catalogue was lost, and not if it was out of date.

**Fix.** A saved catalogue that is older than the mark counts as lost. The mark now has the epoch in which the theft was declared, so that a later change of trackers that cannot be saved does not have that effect.

**Cost.** Until such a machine hears from the swarm again, its genuine models too run only by their full names.

**Test.** `TestATheftIsRememberedThoughItsCatalogueWasNotSaved`.
