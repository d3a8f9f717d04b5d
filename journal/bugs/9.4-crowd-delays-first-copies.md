# Under a crowd, half of a new model had no donor copy after 400 s

**Open.**

**Found by** a run of the lab, on older code.

**How it showed.** Losing the seed at that time would have lost those slices, unless the operator still had the file. `status` said truly that they had no copy.

**Cause.** A slice's first copy comes from the seed behind every chat, so a crowd that fills the seed's uplink leaves it nothing.

**Fix.** None has been tried. Giving first copies a share of the seed's uplink would slow every chat in a launch.

**Meanwhile.** Keep the model's file, and announce a model only when `kestrel status` says that it is ready.

**Test.** None. It needs the lab's crowd.
