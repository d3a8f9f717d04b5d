# Under `serve --file`, a replaced projector answered under the old version

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** After the `--mmproj` file was replaced and the model loaded again, the same request to the same `m@VERSION` got another reply, with status 200.

**Cause.** The projector was opened by its path at each load, and was no part of the version or of the check for changes.

**Fix.** `reference.Files` opens the projector with the model's parts. It counts in the version and in every check, and is copied from the open file. A mistyped `--mmproj` is refused at the start.

**Cost.** A model that is served with `--file` and `--mmproj` has another version than it had.

**Test.** `TestAProjectorIsPartOfTheVersion`.
