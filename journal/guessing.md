# Guessing only when it pays

**Decision.** A chatter fetches a slice on a guess when the wait that it expects to save is at least the wait that it expects to cause. The chance that its turn
needs the slice is learnt from its own picks, set against the swarm's counts. Popular slices and the [fill](filling-the-link.md) are ranked together. This stands.
[Drafts](drafting-ahead.md) and the [endgame](endgame.md) keep their own rules, for the reasons under "What is not in the rule".

All figures are simulated, without a usage profile, and each is one run. The *quick set* is eight swarms of `scripts/draw-swarm --flat`: days 405 and 409, flagships 403, 407
and 415, and launches 404, 406 and 410. Its figures are sums of p99 excess and of mean excess, in seconds. Nearly equal policies differ by 2 to 3% on it.

## The problem

On `real-day`, 71 s of the slowest turns' excess was *surplus*: the downlink carried bytes that the turn did not need. On `flagship` it was 204 s of 261.
The most telling trial was the simplest. **With no guesses at all, the quick set went from 765 to 373.** There were four causes.

1. The chance of a slice was that of a whole typical chat, even in a layer where this chat's prompt had just passed the slice over.
2. One chat's word counted as 91%, although two chats with a flat model share only about half of their experts.
3. Wrong guesses counted as progress, so a chat that they held up claimed no urgency.
4. Guesses in the lowest class were taken to be free. They are not: what is asked for in one gap arrives together with the next miss, and shares the downlink with it.

## The design

**The forecast** (`forecast.go`). As the first prompt reaches each layer, that layer's experts are scored by their popularity: how many of each band were passed, and how many used.
That happens before the chat's own votes reach the counts. The chance for a count of k in n is the mean of those scores, each weighted by how likely its band is to give k in n.
So one chat's word is worth much where a model has a hot set and little where it has none, and false counts are dropped after one layer.
Replies and later prompts are taken to pick as the first prompt did, at a rate that is learnt from their first uses.

**The worth** of a guess, in units of the slice's time in the downlink, is its chance in this turn, plus the chance that it saves a reply a stop times the length of a stop.
So a small slice on a fast link is worth guessing at a chance of one in five, and a large one on a slow link only when it is nearly sure.

**The price** is 0.8 during a turn and nothing between turns, and 0.8 more at a source that other chats need. A slice with a chance of 0.78 or more goes in the prefetch class, and pays no price.
But while over a second of awaited chunks fills the downlink, a right guess saves nothing, so only a chance of 0.95 will do. By itself that took `real-day` from 42.2 s to 39.1 over seeds 101 to 103,
`home-links` from 228 to 217, 24 small swarms from 1,302 to 1,293, and two fifths of `launch-small` from 13.1 to 13.7.

**Progress.** Bytes that no chat awaited count by their slice's chance, which is settled again every second and at every layer.

## Trials

Each row differs from the one that it names by that change alone.

| | trial | p99 | mean |
|---|---|--:|--:|
| | before | 765 | 268 |
| | no guesses at all | 373 | 214 |
| A | the forecast, weighted progress, sure at 0.85, no guess under 0.97 on a full downlink, none under 0.5 at a busy source | 531 | 240 |
| | A, with no such guess whenever a second of awaited bytes is left | 525 | 241 |
| | A, with one round trip of the lowest class in flight, and not that and 0.1 s | 441 | 222 |
| B | A, with none of the lowest class during a turn | 414 | 212 |
| | B, with none between turns either | 376 | 208 |
| | B, sure at 0.95, and no fill | 401 | 214 |
| C | worth against price, in place of A's thresholds | 418 | 212 |
| | C, and an uploader holds guesses back for 2 s after it has served another chat | 443 | 224 |
| | C, sure at 0.78, and guesses that no longer pay are dropped | 420 | 217 |
| D | that, together with the forecast of stops in the urgency (583e2100) | 391 | 209 |
| | D, with no second ask of the endgame at a source whose load is over 0.7 | 411 | 218 |
| | D, with loads believed for ever, spare only under 0.15, and sure at 0.88 | 388 | 204 |
| | D, with 0.05 s in flight between turns, a price of 1 in a turn, and 1 at a seed | 378 | 210 |
| E | **D, and chats nearby have a claim on the seed, and late ones on every source** | **383** | **207** |

On flagships 407 and 415, D gives 23.5 and 26.3 s. A claim on the seed alone gives 21.5 and 20.9, and a claim of any chat on every source 20.8 and 19.8.
E's overfetch there is 1.15 and 1.06, where D's is 1.45. Its cost is that fewer second turns find their slices waiting: day 405's mean went from 6.5 to 8.9 s, and was 8.2 before.
A neighbour that overstates its urgency can keep a chatter from unsure guesses, but gains nothing that it would not get as the most urgent chat.

Both D and E include [the forecast of stops](a-replys-stops.md).

| p99 excess, s | seeds | 9144a3cb | D | E | E's share |
|---|---|--:|--:|--:|--:|
| `real-day` | 101 to 103, summed | 266 | 56 | 56 | 0.21 |
| `flagship` | 101 | 261 | 203 | 168 | 0.64 |
| `real-launch` | 101 | 315 | | 233 | 0.74 |
| `real-routing` | 101 | 78.2 | | 75.9 | 0.97 |
| `home-links` | 101 to 103, summed | 226 | | 221 | 0.98 |
| `launch-small` | 101 | 20.0 | 20.1 | | |

With C, 24 small drawn swarms sum to 1,381 s against 9144a3cb's 1,380, and `cold-tail` gives 6.1 against 6.3 on seed 101.
On `flagship`, D with no fill and no guesses between turns gives 166 s, so E leaves nothing to gain there by guessing less between turns.

## Wrong guesses

- **That better chances were most of the gain.** They were three fifths of it. The rest was the lowest class, whose bytes in flight delayed each of a reply's misses by up to 0.1 s.
- **That a full downlink needs a rule of its own.** Two forms of one gave the same, and C does without.
- **That the uploader is the place to hold guesses back,** since it knows who needs it. A source that owes chunks and sends none seems dead, and day 405 went from 38 to 76 s.
- **That the order of a fill no longer mattered.** With no counts, all of a fill was worth the same, and `lone-reply` went from 49.8 to 52.9 s. Unlisted experts are now likelier in a layer
  of which the chat has used more, and worth is ranked up to 3 and not 2. Together those gave 51.4.
- **That a higher bar for sure slices is always safer.** On nine seeds of `home-links`, which has a hot set, p99 excess sums to 624 s before, 632 at 0.85 and 612 at 0.7. The means sum to 274, 286 and 281.

- **That a token's chances could be counted when it ends.** Its picks were counted at once, so during a reply's first token the rate was many times too high. In a model of 40 layers that token lasts half a minute, and each chat of `flagship`
  fetched 10 to 30 s of wrong guesses. The drawn swarms have too few layers to show it. Chances now count as far as the token has got, which took `flagship` from 148 s to 135 (the 148 had `TurnPrice=1.4`).
- **That a reply's expected length should count down,** as it does in the urgency. A stop on a short day fell from 68 to 61 ms, but `lone-reply` rose from 49 s to 69. `TurnPrice=1.4` gave 66 ms and 63 s.

## What is not in the rule

- **The endgame.** Pricing its second asks by the source's load lost 5%. It already asks only into idle time. On `flagship`, a third of the endgame (0.05 s) cut the surplus from 51 to 34 s,
  but p99 excess rose from 168 to 191. It has since been [rebuilt](endgame.md) to weigh gain against cost too, but in seconds of one wait, so it shares no code with guesses.
- **Drafts.** The engine's drafts are right 95% of the time, which is above any price, and the simulation has none to tune on. Their bytes now count as progress once the engine uses them.
- **Whether to fill at all** stays in package `fill`, since it decides what the user is shown and how much disk is taken.

## Where the seconds still go, and what to try

[The end of a wait](endgame.md) has later figures, and trials of the first two ideas below.
On `flagship` the slowest turns lose 93 s to busy holders and 51 to surplus, and on `real-launch` 186 and 23.
On the quick set they lose 23 s to busy holders, 9 to surplus and 7 to slices that only the seed has. On flat models, guessing is now only about level with not guessing, whose 373 s was measured before the forecast of stops.
A right guess in every gap would do better than both, so there is more to gain:

- Size the lowest class's bytes in flight by their worth, and time them to arrive in the gap. Now they are all or nothing.
- Learn the two prices, from how much longer stops take with guesses in flight than without.
- A chatter learns of late chats only from those that ask it for something. The tracker knows of all, and could send a price with its counts.
- Trackers list only slices that a quarter of chats use, with no word of topics. Chances for a reply are therefore low.
