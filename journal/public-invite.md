# Why the public invite has a ticket

**Decision.** `kestrel init` makes a swarm that admits only the tickets that its catalogue lists, and the public invite has one of them. This stands.

**Problem.** A named invite was the public one plus a ticket. Whoever was shut out by a revocation [came back by deleting the ticket](bugs/9.23-unsafe-defaults.md), or by making one up. The options were weighed by reasoning.

| option | why, or why not |
|---|---|
| close the swarm at the first revocation | it shuts out everybody who uses the public invite |
| ban the ids that used the invite | a new id costs nothing |
| make no public invite | `init`, `invite` and the public page are documented to give one |
| put the public ticket in the catalogue, so that every tracker can show it | every member reads the catalogue, and could save it before being shut out |
| a new rule in `access` for a swarm that is open to one ticket | a donor that runs 9144a3cb would ignore the rule, and serve a peer with no ticket |
| **a closed swarm, with one listed ticket marked as public** | every build already enforces it |

A tracker's page shows the public invite only if the tracker was started with it. An operator who turns that page on has chosen to admit anybody.
A swarm that exists is left as it is, since a ticket would end every public invite that has been handed out.

**What had leant on the missing ticket.** `join` took any invite with a ticket for a named one, so the public invite would have displaced a volunteer's own.
`leave` made an invite out of the catalogue for a donor that had been given its own by `--join`, so a donor now saves its ticket. Each has a test in `test/invites_test.go`.

**Cost.** The invite is 43 characters longer, and each handshake carries and checks one more signature, as it does for any named invite.
