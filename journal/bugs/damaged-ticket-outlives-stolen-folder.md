# A damaged ticket kept its name unusable after `--stolen-folder`

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** The invite could not be made again. If the ticket was the operator's own, the operator had no invite to the closed swarm.

**Cause.** Names were freed only for the tickets that could be parsed.

**Fix.** The command also deletes each ticket's file that can be read but holds no key.

**Test.** `TestTheRemedyForAStolenFolderFreesTheNamesOfDamagedTickets`.
