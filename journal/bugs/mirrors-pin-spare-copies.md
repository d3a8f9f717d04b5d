# Beside a mirror or an imported file, some spare copies never made way

**Fixed.**

**Found by** an outside test of mirrors on the real programs.

**How it showed.** A swarm trusted its two mirrors and six small donors, and had room for three copies of a second model. Two minutes after that was published, none of its 130 slices had three, while 250 slices of the first model had four or five.
`kestrel status` gave the cause as a lack of room, but asked for no more disk. With ordinary donors in place of the mirrors, the copies were made in 8 s. With two donors that had imported the first model, 116 slices stayed at two copies.

**Cause.** A donor evicts a copy only if three holders that outrank it have proved theirs. So of four holders, only the one with the lowest rank can evict. A mirror refuses to, and so does a donor whose copy is in an imported file.

**Fix.** A witness now says if no tracker can have its copy evicted, and such a pinned copy outranks all others. Nobody can rely on it in vain, since it does not go.
The tracker is not told which copies are pinned. When it finds no other way to make room for a promised copy, it also names the holders that have a whole model. A wrong guess costs a refusal. The first guess went by refusals, which [missed roomy mirrors](roomy-mirror-still-pins-spare-copies.md), and was used for moves too, which [went round in circles](donors-churn-beside-full-mirrors.md).
On the real programs, the second model had its copies after 5 s. Before, 68 of its 130 slices still lacked one after two minutes.

**Tried.** At first a donor simply asked every witness that was named. One of high rank then marked the slice, and so refused to be the witness of those that could evict. So a donor that lacks three higher ranks first asks the lower ones whether they are pinned, and marks the slice only then.
We also thought of dropping ranks, since the marks alone keep three copies. But every deletion's safety would then rest on the marks of every build.

**Cost.** Both the evicting donor and the mirror must be newer than 82c33128. An earlier one refuses, as it did before.

**Test.** `TestSpareCopiesMakeWayBesideMirrors` and `TestAPinnedCopyOfLowerRankLetsAnotherBeEvicted`.
