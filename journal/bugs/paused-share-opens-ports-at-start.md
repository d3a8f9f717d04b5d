# A paused `share` that was started again opened its ports on the router, and only then closed them

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The router got twelve requests.

**Cause.** `share` asked the router for its address before it looked at the pause.

**Fix.** A paused swarm keeps the address that it has, and the router is asked for the ports when the pause ends. A first `share`, or one with `--address auto`, still asks once, since it has no link without that.

**Test.** `TestARouterIsNotAskedAtAPausedStart`.
