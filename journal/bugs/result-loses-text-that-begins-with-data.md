# A tool's result lost any text that began with "data:", and any member named `signature`

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A log of server-sent events in MCP's `resource` never reached the model, and nothing said so.

**Cause.** To keep files and ciphertext out of a prompt, strings were deleted by their first five letters, and members by their names, at every depth.

**Fix.** A string goes only if it is a whole `data:TYPE;base64,` address, or stands where one of the APIs' own blocks keeps such data, by the block's type and the field's name. A note takes its place. Two more losses went with it: a number of 19 digits was rounded, and a type such as `profile` was taken for a file.

**What was tried.** Deleting nothing at all would let one file in a history overflow the context of every later turn.

**Cost.** Base64 in a block that no API defines now reaches the model, and may fill its context.

**Test.** `TestAResultLosesOnlyWhatIsEncoded`.
