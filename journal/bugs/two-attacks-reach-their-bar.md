# Two attacks can slow a chat a little more than the honest crowd that sets their bar

**Open.**

**Found by** `make hostile` at 502c38e4, on a machine whose other cores were busy.

**How it showed.** In a settled swarm, members who claim to be late slowed a chat 3.62 times, and those who acknowledge early 4.28 times. The crowd's trial had set the bar at 3.46. No chat took over 4.8 s, and none was wrong.

**Cause.** [The bar is set by one trial](../hostile-bars.md) of the crowd, and was 4.94 in an earlier run. These attacks lie within that range. They are no worse than at 10a2536: side by side, their slowest chats took 4.1 to 4.8 s on both, and the crowd's 5.1 to 6.3 s.

**Fix.** None has been tried. A median of several crowds would steady the bar, but by these figures the attacks would still reach it now and then. They would have to get a smaller share of an uplink.

**Meanwhile.** `kestrel ban` shuts out the networks of such members.

**Test.** `BenchmarkBar`, which `make hostile` runs, shows it by chance.
