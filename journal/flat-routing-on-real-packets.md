# Flat routing on real packets

**The question.** Does the scheduler keep its gain over 9144a3cb with slices of the real size, real packets, NAT and loss?
And are separate machines still [40 to 65% slower](archive/outside-check-3.md#sixty-four-machines) than the lab foretells, now that the transport takes less of their processors?

## Why kernel links leave it open

`flat-launch` with 0.5% loss, on seed 171, has a p99 excess of 43.2 s at 9144a3cb and 36.4 s now. Its 12 chatters keep four cores 70% busy, so a crowd does not fit.
Its nodes also share their processors, so it cannot show what one machine's lack of them costs.

## The plan

Play `flat-machines` on 35 virtual machines with 72 cores in all: old and new on the same seed, and the new once more with power cuts. Judge every reply, and set each run beside the lab's of the same file and seed.
The simulation foretells 0.78 to 0.81 of the old p99 excess on seeds 181 to 183. Volunteers have two cores each, as last time. Fewer than 24 chatters would be no more of a crowd than kernel links carry.

On seed 171 the new version lost, 81 s to 70. One pair cannot tell that from chance, so the same machines play one more, on seed 172.
