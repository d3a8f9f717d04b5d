# With a garbled count, `publish URL` downloaded past the monthly cap

**Fixed.**

**Found by** an outside test of thin and failing links.

**How it showed.** A host had sent 64 MB under a cap of 50, and the files of its count were cut short. `publish` took 35 MB more.

**Cause.** Only a node stopped for a count that it could not read, and only for its own. Commands ignored the error, and everybody took another process's file for zero.

**Fix.** Under a cap, any count that cannot be read is a reason to stop, for nodes and commands alike. A lack of descriptors is not, and the last sum stands meanwhile.

**Cost.** One garbled file stops every process of the data folder, until it is deleted as the message says.

**Test.** `TestAnyGarbledCountStopsTrafficUnderACap`
