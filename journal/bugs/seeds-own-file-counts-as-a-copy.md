# `status` counted the seed's own file as one of the three copies

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** An operator donated on the server, and imported the file that the seed serves. `status` showed three copies, but the loss of that file and two donors lost the model.

**Cause.** A donor reported any imported file as its own copy.

**Fix.** A seed and a donor each mark a file that they vouch for, with a lock for reading on one byte far beyond its end. The byte depends on the swarm and the node, a seed's is the lowest, and the file counts only for the lowest mark. A donor looks every 5 s. One that yields takes ordinary copies instead, and its owner's chats still read the file.

**Tried.** At first all donors shared one byte. Two that looked at once would both have yielded, and another swarm's seed would have hidden a real copy. `flock` is more portable, but an exclusive one would keep a seed that starts later from marking its own file.

**Cost.** A donor keeps an imported file open while it lends it, so its drive cannot be unmounted meanwhile. Marks exist only on Linux, and only while their node runs: with the seed stopped, its file counts as the donor's. That is still one file for one copy, which the donor serves, and it yields again when the seed returns.

**A false alarm.** A later outside test saw a donor download all of a model that it had imported. Its two machines shared a folder, so the import was the seed's very file. With a copy of that file, the donor downloads nothing.

**Test.** `TestOneFileIsOneCopyWhoeverHasIt`, and the script of this name.
