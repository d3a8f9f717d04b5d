# Guessing only when it pays

**Decision.** A chatter fetches a slice on a guess when the wait that it expects to save is at least the wait that it expects to cause. The chance that its turn
needs the slice is learnt from its own picks, set against the swarm's counts. Popular slices and the [fill](filling-the-link.md) are ranked together.
[Drafts](drafting-ahead.md) and the [endgame](endgame.md)'s second asks pay [the same prices](#one-rule-for-drafts-and-the-endgame-too). A prompt that busy sources hold up [guesses at idle ones](#a-prompt-that-is-held-up). This stands, but for that last rule, which [has gone](the-receivers-rules.md).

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

## One rule for drafts and the endgame too

From here on, the swarms are cut to fewer layers, with the dense weights, disks, arrivals and stays cut in proportion. Each takes 10 to 30 s to simulate.
Figures are p99 / mean excess in seconds, averaged over a set.

| set | swarms |
|---|---|
| *launch* | `real-launch` with 4 layers, seeds 101 to 103 |
| *fibre* | `flagship` with 6 layers, the same seeds |
| *drawn* | `--flat` 404, 406, 410, 414 and 416 with 4 layers, seed 1 |

`worth.go` has the rule, and both prices.

**A second ask** is worth a share of the time by which it would end the wait sooner, less 0.04 s for the forecast's error. That replaced two thresholds in seconds, which ignored that a duplicate costs a slow downlink more.
It is level with them, and no better.

| | launch | its duplicates, % of uplink | fibre | drawn |
|---|---|--:|---|---|
| the thresholds | 52.3 / 29.8 | 1.9 | 21.5 / 12.9 | 35.1 / 15.0 |
| a share of 0.08 | 54.2 / 30.0 | 2.0 | 20.3 / 13.1 | 35.0 / 15.2 |
| **0.15**, with the next section's guesses | 52.1 / 29.6 | 2.1 | | |

At 0.08, four idle swarms lost 1 to 5% of their p99. At 0.2, seed 101 of the launch had 2.4% of duplicates.

**A drafted slice** has the chance that this model's last hundred or so had. So good drafts are fetched anywhere, middling ones only from idle sources, and bad ones not at all, although they are still scored.
The pager's own window of fetches is gone. We simulated drafts as 2f546ee does, with the recalls that [their page](drafting-ahead.md) measured.

| seed 101 | launch | fibre |
|---|---|---|
| no drafts | 46.1 / 27.3 | 23.6 / 16.2 |
| the pager's window of 200 MB | 50.2 / 25.4 | 20.7 / 11.7 |
| the rule, with up to 64 slices at once | 51.1 / 25.9 | 19.2 / 13.9 |
| the rule, until the downlink has 0.15 s of work | 44.5 / 26.1 | 21.0 / 13.3 |
| **0.3 s** | 48.9 / 25.7 | 21.3 / 12.0 |
| 0.6 s | 49.7 / 26.4 | 19.8 / 12.4 |

We had thought that drafts are right often enough to be above any price. But with drafts a reply's downlink is always full, and **its whole excess is wrong guesses**. Fetching further ahead only fetches more of those that the next draft would have withdrawn.
So drafts take a quarter off the mean on fibre, and 6% in a crowd, where uplink is short and a stop wastes none.

Two decisions stay outside, since they are not about the link. Package `fill` decides whether the rest of a model may take the disk. The engine decides whether a draft is worth its processor time.

## A prompt that is held up

On `flagship`, a prompt lost about 45 s while it waited for the full seed, with half of all uplink idle. With flat routing, a popular slice of a later layer is needed about half of the time.
So while a prompt's needed chunks use under 85% of the downlink, its price is 0.3, at any volunteer with a load under 0.7 and a fast uplink. Asks that wait at busy sources no longer count against such guesses.

| | without | with |
|---|---|---|
| `flagship`, seed 101, on 3151d0bc with other trials | 150 / 99 | 139 / 90 |
| launch | 52.7 / 29.2 | 52.7 / 28.9 |
| fibre; with sources up to a load of 0.95 | 20.5 / 13.0 | 20.2 / 12.6; 20.3 / 12.8 |
| drawn | 34.3 / 14.8 | 34.1 / 14.5 |
| `home-links`, 12 seeds summed, with only the price changed | 787 / 357 | 803 / 359 |

Those runs guessed at slow uplinks too, which was a mistake. It took `donor-exodus` from 42 s to 69 on seed 101, though not on two others. Leaving them out (611f9d0a against eead29f9) took that seed from 56 to 53,
the 12 seeds of `home-links` from 752 / 384 to 713 / 382, and `flagship` from 118 / 74 to 108 / 72.

Once other changes had relieved the seed, the price alone was worth 3 s of `flagship`'s mean. It costs a chat there 1 to 7% more bytes.

## What to try next

- **Infer the topic** from neighbours whose experts match this chat's. By the routing law of `flagship`, one chat on the same topic lifts a slice's chance from 0.36 to about 0.47, and two to 0.62. We did not build it.
- Learn the prices, from how much longer stops take with guesses in flight than without.
- A chatter learns of late chats only from those that ask it for something. The tracker knows of all, and could send a price with its counts.
- Give a draft's chance for each token ahead. The first is right 95% of the time, and the fifth 70%.
