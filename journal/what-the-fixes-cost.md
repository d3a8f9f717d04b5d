# What the fixes since ed313c81 cost a crowd

**Decision.** They are kept: on virtual links a crowd waits about as long as before. This stands, but nothing has been timed on kernel links.

Two changes touch the scheduler: [the ration of circuits](bugs/crowd-behind-nat-chokes-a-slow-host.md), and a seed's refusal, which now backs off only that model.
These are the seconds of excess in `flat-half`, which has 48 turns, with `kestrel-lab run --links virtual`. No turn was wrong or failed.

| seed | ed313c81: mean | p99 | f8154df9: mean | p99 |
|---|--:|--:|--:|--:|
| the scenario's own | 12.0 | 24.2 | 13.0 | 26.1 |
| 772 | 11.3 | 19.5 | 11.6 | 20.0 |
| 773 | 11.8 | 20.4 | 11.5 | 19.8 |

The product grew from 142,500 lines to about 150,000, although several rules were meant to shrink it.
