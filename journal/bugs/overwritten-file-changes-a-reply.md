# Under `serve --file`, a reply went on with other weights if its file was overwritten

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** A file was overwritten in place during a reply. The first few dozen letters were the old file's, and the rest of 3,000 came from the new weights. The stream ended normally, and named the old version.

**Cause.** llama.cpp maps the file, and it was checked only before a request. `run --file` never checked.

**Fix.** Package `reference`, which both commands use, holds the files open. Before each piece is passed on, and at the end, it asks each open file for its size and time, and fails the reply if they have changed. The system sets the time before it copies the bytes, so no piece from new weights gets out. llama.cpp opens the model by its path, so after each load the paths must still lead to the open files.

**Considered and rejected.** Calling the check that precedes a request for each piece. That goes by the path and the inode's change time, so a rename into place, a `chmod` or a backup's hard link would fail a reply that is right. Checking once a second lets a second of wrong words out.

**Cost.** One `fstat` of each file for each piece. A writer that puts the old time back between two pieces is noticed only by `serve`, at its next request.

**Test.** `TestAReplyNeverGoesOnWithOtherWeights`.
