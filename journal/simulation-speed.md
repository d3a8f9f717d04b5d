# Making the simulation faster

**Decision.** The simulation gets faster only by changes that leave its results identical to the last bit, in the product's scheduler as much as in the model around it. This stands.

**Problem.** With real models' routing, 45 chatters took over three minutes of one core, and 300 did not finish in 48.
