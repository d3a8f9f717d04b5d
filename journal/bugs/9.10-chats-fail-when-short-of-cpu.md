# On a machine that is far short of CPU, a chat can fail although a holder is in reach

**Open.**

**Found by** runs of the lab and of the whole suite on machines with many times more work than cores.

**How it showed.** With ten times more work than cores no turn ended, and `TestPromisesHoldUnderAttack` once gave up waiting for copies. With that test's six settled cases under the race detector, and 24 busy loops on its four cores, every case got its copies. But one chat of the six failed with `no reachable holder`, among false donors.

**Cause.** It is not proved. A node that is short of CPU dials one peer at a time, and gives each dial up to 10 s, so a few false holders can use up a chat's patience.

**Fix.** A stuck chat was allowed eight dials at once. None of 12 cases then failed, but first chats still took up to 80 s. That is too little to outweigh the rule against storms of handshakes, which [keeps a starved swarm from collapsing](../late-work.md), so the change was taken back.

**Meanwhile,** raise `--patience` on such a machine, or give it less other work.

**Test.** There is none that shows it reliably.
