# `status` counted the seed's own file as one of the three copies

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** An operator donated on the server, and imported the file that the seed serves. `status` showed three copies, but the loss of that file and two donors lost the model.

**Cause.** A donor reported any imported file as its own copy.

**Fix.** A seed and a donor each mark a file that they vouch for, with a lock for reading on one byte far beyond its end. The byte depends on the swarm and the node, a seed's is the lowest, and the file counts only for the lowest mark. A donor looks every 5 s. One that yields takes ordinary copies instead, and its owner's chats still read the file.

**Tried.** At first all donors shared one byte. Two that looked at once would both have yielded, and another swarm's seed would have hidden a real copy. `flock` is more portable, but an exclusive one would keep a seed that starts later from marking its own file.

**Cost.** A donor keeps an imported file open while it lends it, so its drive cannot be unmounted meanwhile. Marks exist only on Linux, and only while their node runs: with the seed stopped, its file counts as the donor's. That is still one file for one copy, which the donor serves, and it yields again when the seed returns.

**A case that asks for the opposite.** `donor-refetches-an-import` has one donor import the model, and then wants `status` to count a copy, though the donor has neither downloaded nor stored a tenth of it. Its two machines share a folder, so the import is the seed's very file.
No program can pass that and keep D1. When the case passes, nine tenths of the model exist only in the seed's file, so the copy that is counted is the seed's, and deleting that one file loses the model while `status` shows a copy. It passed on 82c33128 only through this bug.
With two more donors, the same set-up is this page's script, which wants that file not to count. These ways to pass both were rejected:

| way | why not |
|---|---|
| count the seed's file only while there is no other copy | it is then counted exactly when the count matters most |
| marks that end at a network namespace | a donor in a container, or on a second machine with the seed's share mounted, would count the seed's file again |
| let the file count for the donor, and make the seed yield | the seed still serves from it, and an operator may delete it once three copies show |
| have the donor copy from the import, and not download | it then stores the model again, which the case forbids too |
| a hard link or a reflink in the donor's folder | the same blocks are one copy, and the case counts their size as stored |

With `cp m.gguf own.gguf` before the import, the case holds, and the donor downloads nothing. On a74ea2ac it fetched 103 MB of 100 as written, and none with its own file.

**Test.** `TestOneFileIsOneCopyWhoeverHasIt`, and the script of this name.
