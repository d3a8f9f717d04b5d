# The target, to its end

**The question for a borrowed machine.** What is the p99 excess of all 20,000 turns of `target`, and where does their time go? No simulation of it has reached the end,
and it needs about an hour of 32 cores that have no other work.
