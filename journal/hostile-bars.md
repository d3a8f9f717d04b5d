# How much an attack may slow a chat

**Decision, which stands.** `make hostile` holds each attack by 250 identities on four networks to one of two bars, and fails on a miss.

| bar | slowdown, against four honest, busy networks | a chat | attacks |
|---|---|---|---|
| barely felt | 1.5 times | 5 s | the seven that ask for no weights |
| like a crowd | what sixteen honest chatters who upload nothing cause, in the same run | 15 s | the three that download; wishes, proofs and manifests |

**Problem.** The one bar was 1.5 times, three attacks missed it, and [five rules](fair-shares.md) had been written against them. Then somebody tried honest load in their place, and it missed the bar too.
The usual load is four chatters who also upload, so any four networks that only take, and never stop, are worse. No rule can tell those attacks from a crowd, so we write no more rules for them.
The benchmark also could not fail, and the limits of 5 and 15 s had been lost from it.

[The check of this change](outside-check-4.md) has later figures.

**Figures.** One run on a virtual machine of 8 cores. Each is the most that any of four chats was slowed; the slowest chat is in brackets.

| load | at a launch | settled |
|---|---|---|
| four honest, busy networks | 1 (5.7 s) | 1 (2.6 s) |
| sixteen honest chatters who upload nothing | 2.4 (13.6 s) | 7.8 (9.5 s) |
| claim to be late | 1.6 (8.7 s) | 5.1 (8.4 s) |
| acknowledge early | 2.2 (12.2 s) | 5.7 (8.3 s) |
| read nothing and redial | 1.6 (9.3 s) | 3.6 (4.3 s) |
| wish through 30 volunteers | 0.7 (3.6 s) | 1.8 (2.2 s) |
| use up proofs; fetch manifests | 0.4 (1.8 s) | 1.4 to 1.5 (1.8 s) |
| the other seven | 0.3 to 0.4 (1.8 s) | 1.3 to 1.5 (1.8 s) |

In a settled swarm the seven are close to their bar, although they do next to nothing. The busy networks upload without a cap, so a chat beside them can be quicker than one that has three capped donors to itself.
