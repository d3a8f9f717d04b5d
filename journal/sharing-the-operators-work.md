# Restores, publishers and successors

**Decision, which stands.** The catalogue has one signer at a time. A restored folder takes the swarm's catalogue by itself, a seed signs for publishers, and a successor signs in an era of its own.

## After a restore, `host` is enough

The swarm's newer catalogue is the operator's own or a thief's, and nothing tells which. To take it changes nothing for the swarm, which has it already. The danger comes later: `rotate-key --stolen` calls genuine whatever the folder lists.

| option | why not |
|---|---|
| Always take it. | A folder that was never restored and falls behind is the only sign of a theft. |
| Join forks too. | That signs on the swarm's word, makes a stale folder's refused changes count, and two restored copies could go on joining each other. |
| Take it, and forget that. | A thief's model would be declared genuine. |
| **Take it if the folder looks restored, and keep what it had before.** | The answer to a theft undoes the changes, as it did when they were never taken. After a week it asks instead, since the operator may rely on them by then. |

A disk that is rolled back to a snapshot shows no sign, so now [every start counts as a restore](every-start-is-a-restore.md). `catch-up` is still needed in a folder that signed before it heard from the swarm, or since it last took changes: at first the operator's own ban could come between two takings, and was undone with them.

## Publishers

Publishers' own signatures would have made the catalogue a union of records, which [did not pay](catalogue-as-records.md). So a publisher is an invite with some names, the handshake proves it, and the seed signs. Revocation, forks and thefts need nothing new.
The price is that nobody can publish while the operator's machine is down.
At first a restored `host` signed at once, and an outside test had a revoked publisher replace a model with it. Now it waits for one change by the operator, and after any other start for two donors.

The publisher's machine is no new kind of seed. Its donor imports the file, and an import is never an anchor. It gets none of a seed's rules for a launch, and what that costs a crowd has not been measured.

## A successor

Giving away a backup already worked, but shares every secret and cannot be taken back. The hard part of a key of one's own is ending it, since its holder can sign any epoch.

The first design had each node compare an appointment's age with its own charter and its invite, in four places. The one that was built counts epochs in eras. An appointment holds for the next era only, and the root key ends it by going on two eras later.
The rules for versions, invites and thefts then refuse the former successor, with one more line, by which such a catalogue is no rival. The price is that a successor cannot name one, since that era is the root key's.
