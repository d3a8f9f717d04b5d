# A move that could never finish emptied the cache into a file that no command took back

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** Part of a withdrawn model was moved, and the file's folder was then renamed. `import` said that it was no GGUF file, and another move failed before it used anything in it.

**Cause.** A move mixed the slices that the file had with those to be fetched, in steps that failed as a whole. `import` needed a header, which a move writes last.

**Fix.** A move first imports what the file has. `import` and `import --copy` take a file that begins with zeros and has the published sizes, in the published layout. A move of a withdrawn version that lacks slices is refused before it makes a file. A move whose earlier file is missing does not begin anew under that name, which may be on a bare mount point.

**Test.** `TestAnUnfinishedMoveIsTakenBackFromAnotherPath`, `TestAMoveThatCannotFinishMovesNothing`, and the script `unfinished-move-cannot-be-taken-back`.
