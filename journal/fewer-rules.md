# Which of the scheduler's rules matter

**Decision.** The scheduler had 169 tunable numbers at 58808ff, against 181 at 55b2be3. The new throttle on heavy networks then added one, and later fixes and [the work on crowds](launch-night.md) brought the count to 175. We removed five rules that no sweep misses, and kept seventeen that we had suspected. It stands.

    go run ./lab/tunables internal/peer/schedule

## The problem

We used to report 41 tunable numbers, which counted only the fields of `Tuning`. The command above also counts named constants and bare numbers. The [new upload window](one-upload-window.md) and
the [changes for large swarms](large-swarms.md) deleted more numbers than they and the rules for overload added, which left 174.

## The method

One sweep cannot show a rule that is worth 1%. So 14e33b6 has a switch for each of 22 rules. Each of 672 simulated runs left out a random half of them, and we fitted all the effects together.
The runs were of 60 small swarms, 16 large ones and four named scenarios. Each figure is the change from leaving that one rule out, and is good to about 0.7 of a percent.

| without | p99 excess | mean excess | decision |
|---|--:|--:|---|
| A peer that is still fetching a slice is worth a third as much to dial. | 0.0% | +0.1% | removed |
| A chat dials for one and a half times its downlink. | +0.3% | −0.1% | removed |
| A guess has a threshold of its own for being moved. | −0.1% | +0.3% | removed |
| Plans come sooner as a layer's end nears. [The endgame](endgame.md) now does that. | −0.1% | −0.3% | removed |
| An idle holder has a threshold of load of its own. | +0.6% | +0.4% | removed |
| Asks that wait at their sources get more room in the downlink. | +2.0% | +4.3% | kept |
| A source is expected to give 80% of its uplink, less half of its load. | +1.5% | +1.3% | kept |
| The seed tells fast receivers from slow ones. | +1.1% | +1.6% | kept |
| A relay owes less than a helper that spreads. | +1.0% | +0.5% | kept |
| A chat with one slow slice dials although its downlink is full. | +1.0% | +0.2% | kept |
| Scarcity counts from a third of an ordinary uplink. | +0.8% | +1.4% | kept |
| The seed prefers what it has never sent. | +0.4% | +1.2% | kept |
| The seed refers askers to a fast peer at once. | 0.0% | +0.9% | kept |
| Lateness carries over into the next turn. | −1.2% | +1.0% | kept, for the mean |
| A guess dials for only a third of an ordinary uplink. | −0.7% | −0.9% | kept, since it saves 7% of the dials |
| An idle source's pace gives way to its own word. | −1.1% | −1.1% | kept, since it saves 3% of the dials |
| The first guess at a downlink fades as chunks arrive. | −1.7% | −1.2% | kept, since without it a story asks a silent source again |
| Three neighbours relay a slice whose holders are all out of reach. | −0.6% | −0.9% | kept; see below |
| Four more, about news, referrals, scarce slices and a source's claim. | within 0.5% each | within 0.9% each | kept; see below |

## A wrong guess

We first removed the last two rows too, since each rule in them was within the noise. Together they were not: small swarms got 2.5% slower in two repeats. And `walled-holders`, which the sweep lacked,
got 10 and 23% slower, presumably for want of the three relays. We put those five back. So the count falls by little, and most of these rules are each worth about 1%.
