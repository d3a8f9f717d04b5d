# A forced cap deletes no last copy

**Decision.** `config disk SIZE --force` widens whose proof counts, and waives none. A slice goes once an anchor, or any other donor from a file of its own, has read all of it and proved it. The command stops before the rest, and says how much remains. Only `--delete-last-copies` deletes with no proof. This stands.

## The problem

`--force` used to delete on what other donors said they had. Outside tests lost data through it three rounds running, in over twenty ways. Each time a donor had guessed wrongly who else had a slice: the other was dead, rotten, unchecked, leaving, a suspect, unknown, or about to be forced itself. Each fix added a grade to [the order of deletion](order-of-deletion.md), and [the last attempts](bugs/donors-forced-together-lose-a-retired-version.md) only moved the loss from one version to another.

## The rule

The order and the settlement are as they were, but now only choose what to ask for. `retain.Force` gives an ordinary permit, which lapses with its proof or the catalogue. The marks of a witness make it safe among honest donors: whoever is the last to mark a slice relies on a holder that has not marked it. A wrong guess therefore costs a refusal, and no data.

After the settlement a donor takes its marks away, and asks again for what is left, with random pauses. It stops after 3 s without progress, or 28 s if a holder is undecided, since that may be a forced donor which still has every slice marked.

## What a review refuted

| first draft | counter-example | now |
|---|---|---|
| any holder's proof | a chatter's cache or an imported file proves the slice, and the next chat or another program deletes it | only a donor's own file, or an anchor |
| stop at the first refusal | two donors that are forced together have marked everything, so both stop beside doubled slices | the last phase above |
| leavers prove like anyone else | a leaver has handed the slice on in this swarm on the forced donor's proof, and later deletes it on another swarm's | a slice that has been handed on stays marked |
| keep the outright permit | a donor is frozen after its proof, and the witness leaves meanwhile; or the slice is another swarm's | an ordinary permit, and other swarms' slices stay |
| a discarded slice needs no proof | a donor that is cut off with an old discard deletes a version that was published again | only while a tracker has the same catalogue |

## Options not taken

- **Hand last copies on before deleting.** No room is free in the cases that lose data, so full donors would have to swap slices. A donor that stops over its cap already has its excess copied where there is room.
- **A better order.** No order helps, since a donor cannot know who is forced next.

## Cost

`--force` can now fail, and a script that needs the cap met must give `--delete-last-copies`. It takes as long as the witnesses need to read the slices: a donor that does not trust the asker reads 20 MB a second for it, after the first gigabyte. A stranger who proves a slice and then throws it away can still lose it, which is why plain shedding takes only an anchor's proof.
