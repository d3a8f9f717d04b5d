# Copies that did not count, because their network had two already, never made room

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Five trusted donors in one network had filled up before others joined. A second model stayed short of copies for good, beside slices with six files each, and `status` asked for no more disk.

**Cause.** The search for a surplus copy went by the copies that count, so the third in a network was neither counted nor surplus.

**Fix.** A slice below the floor may take the room of any slice that has over three files. The eviction still needs three witnesses that count as three copies.

**Test.** `TestCopiesBeyondANetworksTwoMakeRoom`.
