# What a donor does with a file that fails its check

**Decision (stands).** The file stays on the disk in quarantine, and counts as no copy. The donor fetches the slice again by itself, and the new file takes the old one's name.
If it cannot, it deletes the file on an anchor's proof. [The store's reference](../docs/contributing/store.md#quarantine) has the details.

## The problem

The store deleted a file that read wrong or short twice, and kept only one that gave a read error. [A donor that started during a move](bugs/start-deletes-a-file-being-moved.md) thereby destroyed a last copy.
No reading of a file tells rot from a copy that is under way.

## Options

None of these was measured. They differ in what they can lose.

| option | why not |
|---|---|
| Delete only a file that has not changed for some minutes | A move can pause for any time, and `cp -p` and `rsync` set old times. |
| Rename the file aside | A program that has yet to finish with that name would write a second file, or fail. |
| Keep it outside the cap, as unreadable files were | A donor whose disk has spoilt everything would take twice its cap. |
| Keep it inside the cap, and leave the repair to the tracker | A full donor then offers no room, so the tracker never orders the slice. With three full donors and no seed, the slice would stay at two copies. |
| Ask an anchor first, and fetch only if none answers | A disk that resets for ten seconds would lose every file that was read meanwhile. Fetching first never lowers the number of copies. |

The cost of the choice is that the tracker may repair the slice elsewhere at the same time, which leaves a fourth copy until its room is needed.

## Wrong guesses

The first version kept every file that had its final name. A new slice whose folder could not be synced then stayed on a full disk, although it had never been reported. Such a file is now kept only if it has replaced one in quarantine.

Four more showed on the real programs:

- We took any unfinished replacement for one that would finish. When its source died half-way and the old file then became whole, that last copy was still not counted 170 s later, and would not have been before a restart.
  The abandoned replacement now goes as soon as the old file verifies, and has no claim on its room.
- We counted the quarantine only in the room that a donor offers. A donor with 3.4 MB under a cap of 1.7 MB, and no anchor, said that it kept 900 kB, and not why the disk was full. Those files now count wherever the cap does.
- We never deleted a damaged file that another swarm lists too. In a `leave`, each swarm then left it to the other, for ever. It now follows the rule for a sound file.
- `discard` freed only sound files, so a retired version's damaged ones kept a donor at twice its cap, which could last the week. They now go at the next sweep.
