# Checking the promises from outside

**Decision.** A checker that was written from the documents alone mixes random faults, and lets a turn fail only for a reason that its record shows.
This stands, but the checker [no longer excuses rot](rot-under-a-running-chatter.md) under a running chatter.

**The problem.** The tests beside the code share its author's assumptions, and each tries one fault at a time. We wanted a check that was written from the
documents alone, and that mixes faults. [The page on faults](archive/faults-and-separate-machines.md) has what it checks and found; this page has why it is built as it is.

**Every failure needs an excuse.** The easy rule, "a turn may fail if some fault was in force", excuses everything when six nodes in forty are always down. So no
fault lasts over 25 s, chats keep their default patience of 60 s, and a turn may fail only if its own chatter was killed or its disk was full. That rule is what
exposed the clock bug: every reply was right, and a third of the chatters never got one.

**Clocks.** libfaketime cannot reach Go, which reads the clock without the C library, and a time namespace leaves the wall clock alone. A setting in the product
would have missed the very bug that there was, inside a library's certificate check. We build a second binary with one line added to `time.Now`.

**Cuts** are made on the bridge, since a rule in the sender's own stack makes `sendto` fail, which tells it more than a real cut does.

**Counting copies.** `kestrel status` gives only a histogram, so the check is that, for every n, no more slices are counted n times than the disks allow. A liar
that is rightly not counted can hide as many copies that wrongly are. The planted bug for promise 4 passed this check for that reason, and was caught one step later,
when the repair did not happen.

## Where the checker itself was wrong

- It wanted *both* trackers to count three copies of everything. Trackers audit on their own, and the one that nobody followed had unmasked a leech that the leader
  had not: it rightly counted 19 slices at two. Now the leader must count three, and each must count at least every honest copy and at most every true one.
- It let the dense slices rot under a running chatter, and then expected a repeat offline after a restart. The engine keeps those in memory, so the first reply had
  shown nothing about the disk, and the only copy was gone. This was reasoned from a like failure with the manifest, which we did fix. Sparing the dense slices, as we
  did at first, dropped a real fault. They rot again, and just one turn is excused: the repeat after a restart, if a dense slice that the checker spoiled under the process
  before is still bad or gone. It must give the right reply, or say `no reachable holder`. In the one long storm since, no repeat was refused.
- It missed the planted bug for promise 5 at first: on a quiet LAN every donor had reported within 0.3 s, so a tracker that skipped catching up was right by luck.
  Half the donors are now kept from it for some seconds.
- It ran every node in the checker's own process group. Four storms of five then failed on 9144a3cb, because seven nodes exited cleanly and unasked just as the shell that had started the storms ended.
  When a shell ends, its job becomes an orphaned process group, and if a member is stopped the kernel sends SIGHUP and SIGCONT. A storm nearly always has a node stopped, by a pause or by starvation.
  We doubted that cause, since POSIX sends SIGHUP to the whole group, which would have ended the checker too. But the kernel that we ran on (7.3.0, in a virtual machine) sends SIGCONT to all and SIGHUP only to the stopped members, as a small C program showed.
  Nodes now log why they stop. With that, we ended the shell while three nodes were stopped: those three logged SIGHUP within 10 ms, and no other process noticed. The two late exits fit donors, which take up to 8 s to hand over.
  A first try under `nohup` showed nothing, and Pdeathsig was a wrong guess, since it sends SIGKILL. The nodes did right, so the fix is the checker's: each runs in a session of its own.
