# The whole target, simulated

**The question for borrowed machines.** What is the p99 excess of all of `target` and of all of `release-night`, with and without deaths at the peak, and which changes to the scheduler gain at that size?
One run of the target's first 400 s takes ten cores for a quarter of an hour, so one machine cannot compare a dozen variants. Each run gets a machine of eight cores to itself.
