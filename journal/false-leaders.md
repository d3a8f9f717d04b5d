# Chats that wrongly took themselves for the leader

**Decision, which stands.** A tracker's list of the slices that chats use always has one of the deepest layer that a chat has reached. A chat reads the whole list to tell whether it [leads](large-swarms.md#what-the-first-scheduler-did-right) (107cf257).

**Problem.** In `make hostile`, a short chat beside four honest chatters at a launch took 6 to 22 s since f6eb299, where it had taken 7.

**Cause.** Since that commit, a chat claims to be 25 s later while it waits in a layer that no other chat has reached. It judged that from its list of slices to prefetch, which has only those that half of all chats use.
The benchmark's chats have little in common, so after the first few that list had no expert in it. Every newcomer then took itself for the leader, for the whole of its chat.
A chat that had once seen a popular expert knew better, and so waited up to 25 s behind an endless line of newcomers. The list is also cut to what fits on the disk, so a chatter with a full cache could make the same mistake.

**Options.** Each figure is the slowest of four chats in one trial. These trials ran on a busy machine, but the seed's cap sets their pace.

| option | seconds |
|---|---|
| as it was | 9.4, 13.8, 14.4 and 23.8 |
| no chat ever leads | 7.3, 7.3 and 8.0 |
| **the tracker shows how far chats have got** | 6.5, 6.5 and 6.9 |

On a quiet virtual machine of 8 cores, five trials then gave 5.3, 5.7, 6.6, 7.1 and 7.4 s.

Doing without a leader would cost [4% in large swarms](large-swarms.md#what-each-change-gains-by-itself). A new field in the tracker's answer would have been plainer than one more entry in its list, but would have changed the protocol.

**What it costs.** The list has one more entry at most. By itself the change left every figure of 42 simulated swarms exactly as it was, with no usage profile, so the fault does not arise in swarms like those.
With a profile no chat leads, unless the profile too has no popular expert.
