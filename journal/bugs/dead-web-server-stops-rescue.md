# While the first tracker was cut off from the seed and another model's web server was down, a new model got no copy

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** None of its 30 slices was on a donor after 101 s. Without the other model, all were after 30 s.

**Cause.** [A second tracker steps in](first-tracker-blocks-first-copies.md) only if it sees no order for any slice with as few copies, and the first always keeps one open for a failing web server.

**Fix.** While a seed has slices that lack copies, the second tracker leaves out the slices that only a web server has, and the orders for them. Nor does such an order make a donor look busy.
A lying tracker that lets a slice through every 19 s still passes for one with a slow seed, which costs time.

**Test.** `TestALeadersOrderForADeadWebServerDoesNotHideItsNeglect`.
