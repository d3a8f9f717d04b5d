# How much an attack may slow a chat

**Decision, which stands.** `make hostile` holds each attack by 250 identities on four networks to one of two bars, and fails on a miss.

| bar | slowdown, against four honest, busy networks | a chat | attacks |
|---|---|---|---|
| barely felt | 1.5 times | 5 s | the seven that ask for no weights |
| like a crowd | what sixteen honest chatters who upload nothing cause, in the same run | 15 s | the three that download; wishes, proofs and manifests |

**Problem.** The one bar was 1.5 times, three attacks missed it, and [five rules](fair-shares.md) had been written against them. Then somebody tried honest load in their place, and it missed the bar too.
The usual load is four chatters who also upload, so any four networks that only take, and never stop, are worse. No rule can tell those attacks from a crowd, so we write no more rules for them.
The benchmark also could not fail, and the limits of 5 and 15 s had been lost from it.

[The check of this change](outside-check-4.md) has later figures, and [the latest](#the-usual-time-is-a-median) are below.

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

## The usual time is a median

Since 79df955f, each prompt's usual time is the median of five trials. The limits are the same, and each attack is still judged by its worst chat in one trial.

The benchmark had missed 1.5 times in a settled swarm, with 1.51 to 1.57. To see whether the attacks cost that much, we alternated them with the usual load and with no load at all, on a quiet virtual machine of 8 cores.

| load | trials | seconds for a chat | for the third prompt |
|---|--:|---|---|
| none | 2 | 1.31 to 1.69 | 1.31 and 1.38 |
| each of the seven attacks | 13 | 1.21 to 1.73 | 1.21 to 1.47 |
| four honest, busy networks | 6 | 0.85 to 1.99 | 0.85, 1.11, 1.28, 1.29, 1.35 and 1.66 |

So the attacks cost nothing that we can measure, and the usual time was the noise. Against the sample of 0.85 s, a swarm that nobody attacked would have missed the bar too.
The crowd's bar is still set by one trial, so it still moves from run to run.

This is the one whole run of `make hostile` at 79df955f, on the same machine. **It met every bar,** and the tests of `test/strangers` passed. It took 19 minutes.
Each figure is the most that any chat was slowed, with the slowest chat in brackets. The last column is the repair that follows the chats.

| load | bar | at a launch | settled | repair |
|---|---|---|---|--:|
| four honest, busy networks, five times | | 1 (5.3 to 7.4 s) | 1 (1.4 to 2.3 s) | 4.4 to 5.5 s |
| sixteen honest chatters who upload nothing | | 2.53 (13.9 s) | 4.94 (7.5 s) | 11.6 s |
| claim to be late | the crowd, 15 s | 0.73 (4.3 s) | 2.61 (4.1 s) | 12.8 s |
| acknowledge early | the same | 0.85 (3.7 s) | 2.62 (4.4 s) | 13.2 s |
| read nothing and redial | the same | 0.92 (4.8 s) | 1.94 (2.9 s) | 8.6 s |
| wish through volunteers | the same | 0.32 (1.3 s) | 1.21 (1.8 s) | 6.3 s |
| use up proofs | the same | 0.31 (1.5 s) | 1.01 (1.5 s) | 5.4 s |
| fetch manifests | the same | 0.31 (1.6 s) | 1.02 (1.4 s) | 5.3 s |
| leave frames unfinished | 1.5, 5 s | 0.30 (1.5 s) | 1.04 (1.6 s) | 5.3 s |
| vote for everything | the same | 0.33 (1.6 s) | 0.97 (1.5 s) | 5.4 s |
| hold idle connections | the same | 0.32 (1.6 s) | 0.97 (1.5 s) | 5.4 s |
| pose as holders | the same | 0.31 (1.5 s) | 1.14 (1.7 s) | 6.2 s |
| pose as donors | the same | 0.31 (1.5 s) | 1.07 (1.6 s) | 6.4 s |
| send unasked chunks | the same | 0.33 (2.0 s) | 1.08 (1.6 s) | 8.0 s |
| say hello and leave | the same | 0.31 (1.6 s) | 1.05 (1.6 s) | 5.3 s |

## After the networks that claim too much were made to give way sooner

Two runs before [that fix](bugs/two-attacks-reach-their-bar.md) had missed the crowd's bar. The first whole run after it **met every bar,** and the tests of `test/strangers` passed. It had eight cores of a machine whose other cores were busy.

| load | at a launch | settled |
|---|---|---|
| four honest, busy networks, five times | 1 (4.9 to 8.4 s) | 1 (1.5 to 2.1 s) |
| sixteen honest chatters who upload nothing | 2.52 (11.2 s) | 4.22 (5.8 s) |
| claim to be late | 1.11 (4.9 s) | 1.68 (2.3 s) |
| acknowledge early | 0.93 (3.8 s) | 1.62 (2.2 s) |
| read nothing and redial | 1.19 (4.8 s) | 1.61 (2.2 s) |
| the other ten | 0.33 to 0.39 (1.8 s) | 1.09 to 1.20 (1.6 s) |

A second run, after [starving chats and pulls](bugs/newcomer-starves-behind-honest-crowd.md) had been made to repeat their urgency, met every bar too.
In a settled swarm the crowd slowed a chat 4.01 times, the three attacks that download 1.52 to 1.57 times, and the other ten 1.05 to 1.21 times. At a launch those figures were 2.09, 0.73 to 1.07, and 0.31 to 0.33.

## After the crowd had become kinder again

A run at 64765120 missed the crowd's bar at a launch, because [the seed referred chats to the liars](referred-to-liars.md). That page has the fix and its trials.

## After the usual chat had become faster

A whole run at 159a2a0d had six shared cores, on a machine whose load was 100 to 300. `test/strangers` passed, and every bar at a launch was met. In a settled swarm "claim to be late" gave 3.0 (2.6 s), against the crowd's 8.1.
**The seven attacks that should be barely felt all missed their bar of 1.5 there,** with 1.7 to 3.6. Two of them did so again in a second run.

Their chats took about 1.4 s, much as in the runs above. It is the usual time that has changed: beside four busy networks a chat now takes about 0.85 s, where the slowest of four took 1.4 to 2.3.
So a chat was faster in a busy swarm than in an idle one. That had two causes.

- **A swarm with no load at all missed the bar too.** Its chats [shared their stops badly among near donors](near-sources.md), and guessed too much.
- **A busy tracker turned the newcomer away.** It then lets in eight handshakes a second, and the attackers' four networks took them all. Under "leave frames unfinished" a first chat waited 1 to 2.6 s for its session.
  The last ten handshakes are now kept for networks that have few connections. In three more trials nobody was refused, but that chat still took 2.4 to 3.8 s, since the attackers share its process and had filled its five cores.

With the first fix alone, one partial run missed three of six: "leave frames unfinished" 5.3, "vote for everything" 1.9 and "pose as holders" 1.9.

This is the one whole run with both, at 0f4ee359. It had five cores for the settled swarm and seven for the launch, on a machine whose load was 110 to 180. **It missed one bar.** The settled swarm ran first. The lying stand-ins and `test/strangers` passed.

| load | at a launch | settled |
|---|---|---|
| four honest, busy networks, five times | 1 (5.5 to 6.3 s) | 1 (1.4 to 2.0 s) |
| sixteen honest chatters who upload nothing | 3.24 (17.9 s) | 6.44 (8.0 s) |
| the three attacks that download | 0.71 to 0.74 (3.5 s) | 2.02 to 2.25 (2.1 s) |
| wishes, proofs and manifests | 0.26 to 0.88 (4.9 s) | 1.41 to 2.42 (2.3 s) |
| vote for everything | 0.27 (1.5 s) | **1.79** (1.7 s) |
| the other six | 0.26 to 0.34 (1.6 s) | 1.26 to 1.39 (2.3 s) |

**What stands in the way.** False votes do cost something: in one trace of them, chats fetched 465 to 683 kB where they need 420. A chat learns to distrust the counts only from its own first layers, and this model has four.
The bar is also close for any load. With none, a chat takes 1.0 to 1.4 s, against a floor of about 0.8. The usual time has been as low as 0.83 s, presumably because busy networks upload without a cap.
