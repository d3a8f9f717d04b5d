# With no tracker or seed, a private chat cannot reach a donor in its own home

**Open.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise.

**Promise.** E3: with no tracker, chats go on through dialable donors, behind NAT too. H17: a private chatter asks a volunteer behind its own router for slices that are unavailable elsewhere.

**Trigger.** An ordinary fault. The tracker and the seed are dead. The only holder is behind the chatter's router, with no forwarded port, and another donor stands in. The chatter has met both before.

**How it shows.** 2 of 2: the chat failed after 65 s. journal/leads/relays.md saw it at b264c072 too; the script's `--only` is too new for 56a64e4b.

**Control.** With the tracker alive, the reply comes in 24 s.

**Cause.** Read: a private chatter does not look on its LAN, and asks only seeds about slices. `member.addrs` (standin/server.go) passes on no local address, as stand-ins.md says. So nothing gives it the holder's.

**Suggested fix.** State the exception in E3 and H17, and have the error suggest `kestrel config peer`. Or remember a holder's local addresses with it.

**Elsewhere.** Read: the same with `no-lan`.

**Test.** The script of this name in `test/outside/open` is expected to fail.
