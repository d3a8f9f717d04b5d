# Members who claimed to be late slowed a chat more than an honest crowd does

**Fixed.**

**Found by** `make hostile` at 502c38e4, on a machine whose other cores were busy.

**How it showed.** In a settled swarm, members who claim to be late slowed a chat 3.62 times, and those who acknowledge early 4.28 times. The crowd's trial had set the bar at 3.46.
In a repeat at cb4b95ad the bar was 2.10, and those two and the members who read nothing missed it with 2.71, 4.06 and 3.07. No reply was wrong.

**Cause.** A log of each donor's choices showed two causes.

- The networks that claim too much gave way only to a slice that a chat was already waiting for. Its prefetches got nothing, so it had to wait for each of those slices in turn. Beside an honest crowd they are served like its other asks.
- They could keep two thirds of an uplink before they gave way at all. That room is meant for the chat that leads in a new model, which needs it only at the seed.

**Fix.** A chat's prefetches count as waiting. Those of a pull, which states no urgency, do not. At a volunteer, the five busiest of the networks that claim too much give way once they have a quarter of the uplink.
Under these attacks a chat now takes 1.7 to 2.3 s, where it took 2.6 to 4.6 s. Beside the crowd it takes 2.3 s or more. [The page on the bars](../hostile-bars.md) has the runs.

**Cost.** An honest chat that is over 30 s later than another gives way sooner too. In 29 simulated swarms the p99 ratio went from 1.550 to 1.578, which is within the noise (−0.09 to +0.18), and no turn failed.
A claim to be later by less than 30 s is still believed.

**Test.** The last three cases of `serving.txt`, among the scheduler's scripts, and `BenchmarkBar`, which `make hostile` runs.
