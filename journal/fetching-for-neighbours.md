# What a neighbour's wish may cost a volunteer

**Decision.** A volunteer keeps what it fetches for its neighbours in free disk space, within a ration, and otherwise in a bounded amount of memory. It evicts nothing for them. This stands.

**Problem.** Any member can send a wish, and an idle volunteer then fetches slices that it has no use for. The scheduler bounds how much by what the volunteer sends
on. That is no bound on the disk, since a stranger who downloads earns more wishes. And a volunteer whose disk is full could not help at all, although the
dialable volunteers that peers behind symmetric NAT depend on may have the smallest disks.

## Where the slices go

| | on the disk | otherwise |
|---|---|---|
| a chatter | in free room, 256 slices and then one a minute | in memory |
| a donor | in free room, but never the last twentieth, which is for repairs | in memory |

A slice in memory is verified like any other, and is served until the scheduler forgets it. It is never written, and never reported as held. All of them together
take at most 256 MiB. Their chunks are looked up only when they are written to a socket, so a neighbour that reads slowly cannot keep a forgotten slice alive.

## What went wrong on the way

- **A Follow that came before the manifest was dropped.** A volunteer that had never heard of the model fetched the manifest and the slice, and then told nobody.
  The chatter waited 10 s and took a circuit through the tracker. The test through real NATs found it once it stopped giving the volunteer the model first. The
  exchange now keeps such a Follow until the manifest comes.
- **Each wish earned credit.** The allowance that grows with time was added on every call, and a wish caused a call.
- **A small guaranteed share for each network did not keep a chat alive** among 24 identities that claimed to be an hour late: it had not finished after 120 s.
  A network that has held over a sixth of the upload window now gives way to the others' chats, which then finish in 10 to 40 s. Three variants, on 60 small drawn swarms:

  | the heavy network | p99 ratio against no rule | under attack |
  |---|---|---|
  | gets nothing while a light one waits | +0.59, with one failed turn | passes |
  | keeps its guaranteed share | +0.05 ± 0.08 | passes |
  | keeps it, and gives way only to one that has waited 0.5 s | +0.01 ± 0.08 | a chat fails |

## Patience

The exchange counts it, and not the scheduler, so that no policy can stretch it. A chat's fetch counts only new, verified chunks of its own slices, and a seed's
"busy" within 240 s of the last. A pull's batches wait behind one another, so a fetch that no chat awaits also counts the chunks of any that is at least as urgent.
