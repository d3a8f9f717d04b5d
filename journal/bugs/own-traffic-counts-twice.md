# A sharer's own chats count twice against `monthly-cap`

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** With a cap of 12 MB, pulling an 8 MB model from the seed on the same machine counted 17 MB, and paused the swarm until the next month.

**Cause.** Every connection is counted, even one between two nodes of one machine. Since the seed obeys the cap, both ends count it.

**Fix.** None has been tried. The sockets would have to leave out the peers of the same data folder, and they count bytes before they know whose they are.

**Meanwhile** chat on the sharing machine with `kestrel run --file FILE`, or give its chats and donor a data folder of their own and raise the sharer's cap by the model's size.

**Test.** `TestAHostsOwnChatsDoNotCountAsTraffic`, which is expected to fail.
