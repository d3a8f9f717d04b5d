# How a chat waits for slices, beside other chats

**Decision (stands).** On the CPU, a chat that has asked for slices gives up its turn unless they come within 10 ms. They stay pinned until it has read them, and it reads each group before it asks for the next.

## The problem

Chats [take turns](taking-turns.md) at one model, and share one cache. So there are two things to hold, the turn and room on the disk, and a deadlock if each can be awaited by the holder of the other.
The first design let some waits keep the turn, and tried to have no chat hold room outside its turn. It missed a case, and [four chats hung](bugs/chats-deadlock-in-a-small-cache.md).
It also [held up chats that lacked nothing](bugs/download-holds-up-local-chats.md), and [lost slices between download and use](bugs/little-room-fails-on-evicted-files.md).

## Options

| option | |
|---|---|
| one chat at a time, as in 9144a3cb | Sure, but a short request waits for an hour's download. |
| release before every yield, and keep the rest | It ends the deadlock, but not the waits that keep the turn. |
| never hold room outside a turn, and never wait in one | Another chat can evict a group before its own chat reads it, again and again. |
| **never wait in a turn, and hold room until it is read** | Whoever has the turn can always go on, so every holder of room gets a turn, and lets go. |

Only the last was built.

- **The arena must be whole at every wait.** It used to commit the places of all of a layer's absent experts, and then fetch. It now takes one group at a time, and a place is sealed or unreadable whenever another chat computes. A lookup gathers its rows in memory of its own.
- **Reading beside computing never waits.** If a place turns out to be stale, that expert is asked for after the early part of the layer.
- **Memory.** A chat holds no experts in RAM while it waits for a layer's first group. If the disk cannot hold a layer's picks, it keeps those that it has read while it waits for the rest, so each chat may then pass `--memory` by one layer's picks.
- **Room is still held during a download.** In a cache too small for two groups, a chat that needs a download waits for another's to end or give up. One that needs none does not.
