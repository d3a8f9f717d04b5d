# What churn may cost donors

**Decision, which stands.** Replacing lost copies may use 3.1% of the donors' uplinks in the long run. The allowance starts with savings, so it changes nothing in a launch, an outage or a swarm whose donors stay.
Once lasting churn has used those up, a cold slice keeps four copies while a seed has it, and five otherwise. That halves the traffic, and chats on an old model then wait 3 to 6 s longer at the p99.

All figures are simulated, once for each random seed.

## The problem

[The lower pace](absent-donors.md) held only while nobody chatted, so a swarm in use copied as much as ever. We had put that at 787 Mbit/s, from a run of a quarter of an hour. But such a run also counts what donors fetch for chats,
and popular slices that are still gaining copies. `TestChurn` now plays chats for weeks, with 600 donors of whom 15% go each hour, and gives 1,071 Mbit/s.

    go test ./internal/tracker/placement -run TestChurn/default -v -timeout 0 -days 30 -chats -with-seed -rot 0 -up-mbit 25.5

**The roofline.** Each copy of the 320 GB model costs 107 Mbit/s at that churn, wherever it is put. Half of the traffic, 535 Mbit/s, pays for five copies on average. The 300 popular slices take 0.6 of those with their 36 copies each.
So no design can keep five of every cold slice within the bar, unless it takes copies from the slices that every chat needs.

## Traffic against waits

The waits are from `outage-half`'s swarm with no outage, started with about the copies that each policy sustains. We capped the cold slices' copies, and told the tracker each uplink, in a build made for the purpose.
A perfect swarm's p99 is 5.4 s there.

| cold slices, while chats go on | their copies | Mbit/s | some slice has under three | p99 excess | mean |
|---|--:|--:|--:|--:|--:|
| paced at 7%, as before | 10 | 1,071 | never | 6.9, 7.5 s | 2.5, 2.7 s |
| five, then paced at 3% | 5 | 568 | 2% of the time | 9.6 s | 3.4 s |
| four and the seed | 4 | 473 | 28% | 10.3, 13.3 s | 3.9, 4.2 s |
| that, drawn by the cube of the uplink | 4 | | | 9.4 s | 3.3 s |
| **the allowance, and the fourth copy with no grace** | 4 or 5 | **531** | 6% | not run; its copies lie between those of rows 2 and 3 | |

The last row is a whole first month, savings included, and the others are three days. Rows 2 and 3 had uplinks of 20 Mbit/s, which their traffic does not depend on. No slice was ever without a copy on a donor.

- **Always pacing at 3%** misses the bar, and had cost `donor-exodus` time. Savings keep the old pace for just such hours.
- **Always four and the seed** would thin out small swarms too, whose copies cost little.
- **The grace** of two minutes probably caused most of the time below three copies, since a second holder often goes within it. It still holds after an outage, where it saves most.
- **Favouring fast uplinks** is worth about one copy. But it moves the traffic to a fifth of the donors, and the point is that donating is cheap for each. We left it out.

**What else it costs.** If half of the donors go at once, one slice in 16 of those with four copies has none left, against one in 1,000 with ten. The seed has to send those again.
A tracker that restarts has its savings anew, so one that restarts daily saves little.

## The month with no seed

    go test ./internal/tracker/placement -run TestChurn/default -v -timeout 0 -days 30 -nights

Half of the donors go off each night, and disks rot. With no seed, every slice keeps five copies, whatever that costs.

| | slices ever without a sound copy on a donor that is up | fewest copies | Mbit/s |
|---|--:|--:|--:|
| as above, and again on a74ea2ac | 0 | 1 | 648 |
| and `-chats -first-seed 2 -up-mbit 25.5` | 0 | 1 | 762 |
