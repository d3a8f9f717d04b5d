# Behind the pioneer: why the second chat was a minute late

**Decision.** We kept the pioneer, changed how its slices spread to the chats behind it, and did not have the seed find popular slices beforehand.
This no longer stands: [a new scheduler](../scheduler-design.md) replaced the code, and a model is now published with [a usage profile](../usage-profile.md).

**Problem.** `launch-night` gave 62 s and then 78 s on nearly the same code. In both runs [the pioneer](pioneer.md) finished at about 132 s. The twentieth chat finished at 177 s in one and at 208 s in the other.
So the front was fine, and what lay behind it was not. We had missed that by simulating at a fifth of the size, where a mesh of 32 is a tenth of the swarm. At full size it is a fiftieth,
and the simulation showed the same lag on seed 2. All figures here are simulated unless they say otherwise, and lateness is the 97th percentile of the crowd, in seconds.

## First, a design that avoids the front. It lost

A seed has the whole model. It could run a few prompts of its own and report what they used, so that the hot experts are known from the start and no pioneer is needed. We were sure that this would win.
Before building it we measured its best case, by handing the tracker the needs of four chats at 2 s, free. At a fifth of the size and 330 s, seeds 1 and 3:

| | lateness |
|---|---|
| **No foreknowledge, and a pioneer** | 42, 45 |
| Foreknowledge, and nothing else changed | 67, 82 |
| and no pioneer | 52, 77 |
| and the seed sends known slices as it does awaited ones, with a higher price on repeats | 51, 55 |
| and donors take first copies outside their stakes, all joining at once | 51, 54 |
| and earlier layers first | 48, 56 |

Knowing everything scatters the first copies: three hundred slices each begin to spread from one holder, and few of a chat's neighbours have any that it lacks. Behind a pioneer the whole swarm wants the same few slices
at the same time. Fast uplinks are over 90% busy from 45 s on either way, so there was little idle upload to win. It was never more than a patch to the simulation.

## What the traces showed instead

1. **Volunteers rationed like a seed.** They took 30 s off a score for each copy already sent of a slice that few of their *neighbours* had. In a large swarm that is true of most slices,
   so a newcomer who asked for fresh chunks beat a chat that was 40 s late. It had won 3 s in a small swarm ([first-wave.md](first-wave.md)). It is in 9f35c75.
2. **Chats of other models took a fifth of the seed.** An ask was marked as common only once some holder had delivered, which for a lone miss is too late. The second copy got 230 Mbit/s to the pioneer's 400.
3. **The latest chats asked too little.** They went first everywhere, but all their asks together were half a second of the downlink, which is about what one takes in a crowd.
4. **Nobody looked for a slice until the engine wanted it.** A new slice is on three nodes of a thousand, and so in nobody's mesh.

At full size and 80 s, as the mean of seeds 1, 2 and 4. All rows have the second mended, which by itself took 100 s lateness from 33, 44, 28 and 34 to 31, 35, 25 and 29 on seeds 1 to 4.

| | lateness | the worst |
|---|---|---|
| | 30.0 | 38.2 |
| A price of 10 s on a volunteer's repeats | 22.9 | 27.9 |
| 3 s; none | 21.1; 21.5 | 28.5; 24.5 |
| None, and no preference for fast uplinks either | 25.1 | 28.3 |
| 3 s, and a late chat may ask 0.25 s further ahead | 18.1 | 21.1 |
| 3 s, and nodes scout: they look up four likely slices that their neighbours lack | 18.8 | 21.2 |
| **3 s, and both** (we then dropped the price altogether) | 15.8 | 18.5 |

Scouting costs a fifth more dials. In the long run it is the donors' that pays, perhaps because their stakes then go on rare slices: at a fifth and 330 s, 40.6 without, 40.5 by chats alone, 36.8 by both.

A pioneer's uplink now counts as much as its downlink in choosing it, not three tenths: 15.8 against 16.3. That is within noise, but the worst seed's pioneer had a slow uplink.

In the lab, `launch-night` with seed 101 went from 77.6 s to 33.6 s (0396f52). Its median rose from 6.5 s to 8.1 s, since chats of the other models now wait their turn.

## What it cost, and what did not help

- Asking further ahead harmed a crowd on 20/5 Mbit/s links: 63 s against 51 s, over eight seeds. Tying it to a downlink that is under 80% full mended most of that (54 s), but lost half the gain.
  **Leaving out downlinks that one ordinary source can fill** gave 49 s and lost nothing.
- Keeping chats that are less late out of the second half of a window, and a penalty on other models at donors in a rush: within 1 s.
- Weighing the pioneer's flights less, so that the seed sends more second copies: the front slowed by as much as the rest gained.
- No staking by busy donors, which [we had meant to try](lending.md#what-it-cost-elsewhere): 40.7 against 36.6, at full size and 300 s. A payback of 7 s for 10 s gave 35.6, and we took it.
- A longer window at volunteers (0.22 s for 0.17 s) gave 3.6 s there, but cost 2.5 s on `launch-small` and more on `bad-night`.

## The seed's repeats

The hot slices leave the seed twice by design, and that is a twentieth of what it sends. Most other repeats are donors' second copies. Their holders serve chats first, and after 3 s they turned to the seed, which had run out of first copies
to send. They now wait 30 s: at a fifth, repeats in the first 330 s fell from 2.3 to 2.0.

Ordering eight seconds' worth of first copies at a time instead of one took them from 1.9 to 1.55 at 400 s, and made first copies a fifth faster. We left it out, because `TestRoomIsMadeWhenRepairsQueueForANewcomer` then failed.
Its world came out with a slice that only the seed had, and where there is no room for three copies, other repairs wait for that one. Widening it only where there is room for three failed in the same way, since that world has room until its donors leave. The next step is to set room aside for such a slice, so that repairs can go on.
