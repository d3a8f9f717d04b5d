# After a restore, later versions of a model were shown under an earlier one's licence

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `show` gave Apache-2.0 for a file under CC-BY-NC-4.0, although `describe` had never been run.

**Cause.** Only `names.json` said which texts had come from a file, and `catch-up` cannot bring that. So the swarm's text passed for the operator's own.

**Fix.** A catalogue's entry marks the texts that `describe` has set. `catch-up` takes any other new text of a new version for its file's. Marking the file's texts instead was rejected, since nearly every catalogue would then have a field that earlier builds refuse to sign over. Comparing with the file at the next `publish` fails if that version is never published again.

**Cost.** An entry has two more fields, which nodes of 82c33128 ignore; that build cannot sign a catalogue that has them. If it set a text and replaced the model after the backup, the text lasts only until the next version.

**Test.** `TestARestoredFolderKnowsWhichLicenceCameFromAFile`, and the script `restore-pins-an-old-licence-on-new-versions`.
