# What the fixes since 82c33128 cost a pull and a reply

**Decision.** Keep them, and tune nothing. This still stands. Each bug's page gives its own cost.

One chatter pulled a synthetic model of 1 GB from a seed on loopback. Its `serve` then gave 100 replies of 16 tokens from a small model that was wholly on its disk.
82c33128 and e4609710 ran alternately, three times each, on 32 idle cores of an AMD EPYC.

| | 82c33128 | e4609710 |
|---|---|---|
| the pull, in seconds | 4.58, 2.51, 2.80 | 2.81, 2.49, 2.89 |
| a reply, in milliseconds | 15.9, 16.0, 18.2 | 22.4, 21.8, 22.1 |

The pull is unchanged. A reply takes about 6 ms longer. That is probably the syncs by which [a conversation keeps its version through a power cut](bugs/power-cut-changes-a-conversations-version.md), so a slower disk will pay more. They were not timed alone.
