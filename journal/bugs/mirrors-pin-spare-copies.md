# Beside a mirror or an imported file, some spare copies never make way

**Open.** No copy is lost, but a repair or a new model can wait for room that spare copies fill.

**Found by** an outside test of mirrors on the real programs.

**How it showed.** A swarm trusted its two mirrors and six small donors, and had room for three copies of a second model. Two minutes after that was published, none of its 130 slices had three, while 250 slices of the first model had four or five.
`kestrel status` gave the cause as a lack of room, but asked for no more disk. With ordinary donors in place of the mirrors, the copies were made in 8 s. With two donors that had imported the first model, 116 slices stayed at two copies.

**Cause.** A donor evicts a copy only if three holders that outrank it have proved theirs. So of four holders, only the one with the lowest rank can evict. A mirror refuses to, and so does a donor whose copy is in an imported file.

**Fix.** Such copies should outrank all others. But every node must rank alike, so that changes the protocol.

**Meanwhile.** Add disk. Or have some other donors lower `disk` for a minute, since a donor that is over its cap needs only one anchor's proof, and deletes its best supplied slices first.

**Test.** `TestSpareCopiesMakeWayBesideMirrors` is expected to fail.
