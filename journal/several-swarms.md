# One machine in several swarms

**Decision.** A volunteer keeps a folder of metadata for each swarm, and one store of slices for all of them. This stands.

**Problem.** A node had one `library/`, and took another swarm's files in it for damaged ones. So one `kestrel list --join OTHER` overwrote the catalogue and deleted the manifests.
A model that had been pulled whole was still on the disk, and no longer ran offline. `TestAMachineKeepsTheModelsOfEachSwarm` shows it.

The options were weighed by reasoning; there was nothing to measure.

| option | for | against |
|---|---|---|
| refuse another swarm's invite | the least code | `--join` is how people try a swarm |
| a whole node folder for each swarm | nothing can cross between swarms | `--cache 50GB` would mean 50 GB for each, and a model that two swarms publish would be stored twice |
| metadata for each swarm, and one store | the owner's cap holds, and equal slices are shared | whatever deletes slices of no known model must look at every swarm |

We took the third. Three things delete such slices: `rm`, `rm --withdrawn`, and a donor's sweep after a week. All now read the other swarms' manifests first.
A full cache still evicts what was used least lately, whichever swarm it is from. A donor's copies for another swarm give way when the room is needed: it is absent from that swarm,
whose trackers have had them copied again.

**Old folders** are moved at the next start, to the swarm that signed their catalogue and not to the one that is being opened. The library goes last, since it says whose the other
files are. Making a folder can fail on a full disk, which is no reason to lose a model, so the files are then used where they are. Trackers and seeds keep the flat layout,
because their identities belong to one swarm anyway.

**Names.** We thought of having `run MODEL` search every swarm. But two operators can mean different weights by one name, and the swarm that the user meant may simply be out of
reach. So the error names the swarm that has such a model, and the user chooses.

**Not done.** One process is in one swarm, so `serve` offers only that swarm's models.
