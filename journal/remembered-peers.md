# Chatting with no tracker, after a restart

**Decision.** A node saves the addresses of 256 peers, and asks those peers for slices when no tracker answers. This stands as the last resort, but [stand-ins](stand-ins.md) now come first.

**Problem.** With every tracker gone, chatters that were restarted failed 14 of 19 turns although every holder was alive. A running node asks its neighbours, but a restarted one had none.
Its error then blamed the holders.

**What to remember.** Who holds which slice would give exact answers, but a chatter has looked up only the slices that it has since fetched, and the file would record its chats.
A distributed hash table would work for newcomers too, and would be a second index to defend. So we keep only addresses: 256 of the peers that trackers have named, seeds and dialable
donors first, and every subnet in turn so that one member cannot fill the list.

**Where.** The trackers' client answers a failed lookup with that list, shuffled, and marks no volunteer as a known holder. The scheduler already asks such sources what they have, so it needed no change.
A donor that is given no port now takes the one that it had before; otherwise a restart would have made its address useless.

**Result.** In `kestrel demo`, with the tracker and the seed killed, four restarted chatters got 12 of 12 new prompts right. That was one run, on loopback, with five donors.
A chatter that knows only a small share of a large swarm can still miss a rare slice, and peers behind NAT cannot be reached without a tracker. The error now begins with `no tracker can be reached`, and
says how many remembered peers there were.
