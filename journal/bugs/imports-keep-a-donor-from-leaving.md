# With the seed away, a donor could not leave while the other holders had only imported the model

**Fixed.** Nothing was lost.

**Found by** an outside storm.

**How it showed.** Seven enrolled donors had imported a model, and an eighth had room for it. `leave` failed once with 765 of 810 slices kept, and once had not ended after 400 s. With no imports it took 24 s.

**Cause.** The tracker counts imports as copies, so it ordered only its slow spare ones. But [an import is no anchor](imported-file-is-an-anchor.md), so the donor could delete nothing else. 82c33128 left in 5 s, by trusting the imports.

**Fix.** A donor's report says which of its copies are imports. Where donors are trusted, a leaver's slice that no seed has, and whose counted copies are all imports, gets one more copy, and the hand-over waits for it.
Among enrolled holders the tracker names importers last, since sixteen would have hidden the heir. No rule for deletion has changed. The same `leave` now takes 17 s.

**Rejected on paper.**

- The leaver could report the slices for which it has found no anchor. That needs a new field too, and it would know only after its hand-over had ended, and after asking every importer.
- Surplus copies could be evicted to make room. But the victim might be the only anchor of another slice, which its donor would refuse to delete.

**Cost.** `Report` gains a field in protocol 14, of about a byte for each imported slice. So a report has room for two million imported slices, where it had room for four. The ordinary exit of such a donor may take its full 8 s.
The copy is made even if a web server has the model, since a tracker cannot tell that the server still works.

**What still waits for the seed,** or for the slow spare copies: a leaver for whose slices no trusted donor has empty room, one beside an older tracker or importer, and a donor that only lowers `disk`. Each keeps its files, and says why.

**Test.** `TestALeaverHandsOnWhatTheOtherHoldersHaveOnlyImported`, `TestALeaversSliceIsCopiedOnceIfAllOtherCopiesAreImports`, `TestImportersDoNotHideTheHeirFromALeaver`, and the script of this name.
