# A stolen key is judged by its name, and not by its epoch

**Decision.** A charter that lists a key as stolen distrusts that key in every epoch. No epoch retires a charter that declares a theft which ours lacks. This stands, in the narrower form below.

## The problem

Epochs put charters in order only along one line. A folder that was restored from before a theft counts them again, and each `trackers --add` there has the root key appoint the stolen key for one more.

## The rule

If a charter lists a key as stolen:

- Nothing that the key signs follows that charter's catalogue, whichever ancestors it claims.
- If `catch-up` hears of the charter from the swarm, it does not take that key's revocations. At first the key counted as retired everywhere, which [hid a theft that had not been ended](bugs/early-stolen-no-longer-says-behind.md).
- The charter overrules what the key signed in an earlier epoch than the charter's own, [if both catalogues have an ancestor in that epoch in common](bugs/earlier-build-keeps-a-thiefs-model-unreported.md). The charter of a join always has a later epoch than a move that it joins.
- A node that has the charter only in a rival takes nothing more under that key, and suspends the versions that the charter disowns.

Rivals that declare more thefts come first, both in a node's memory and in `catch-up --keep swarm`. A thief can choose a version, but cannot declare a theft.

## The options

Neither of these was built.

| option | why not |
|---|---|
| Declare the theft again in the epoch of the join. | That overrules the swarm's good key too, and so undoes a ban that the join had not heard of. |
| Overrule the stolen key in the charter's own epoch too. | The nodes that had followed a real move would go back to the dead address. |

## What it leaves

A node that has heard only of the move still trusts the stolen key. One of 82c33128 goes on trusting it [until the theft is declared again](bugs/joined-move-does-not-quite-end-a-stolen-key.md). With no theft to go by, [the operator must name a side](bugs/split-after-a-theft-loses-one-side.md) of a split swarm.
