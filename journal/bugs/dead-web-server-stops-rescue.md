# While the first tracker is cut off from the seed and another model's web server is down, a new model gets no copy

**Open.**

**Found by** an outside test of the fixes to copies.

**How it showed.** None of its 30 slices was on a donor after 101 s. Without the other model, all were after 30 s.

**Cause.** [A second tracker steps in](first-tracker-blocks-first-copies.md) only if it sees no order for any slice with as few copies, and the first always keeps one open for a failing web server. A lying tracker that lets a slice through every 19 s passes for busy too.

**Fix.** None has been tried yet. `rescueNew` should count only the orders for slices that it could place itself.

**Meanwhile.** Stop the first tracker, or withdraw the model whose server is down.

**Test.** `TestALeadersOrderForADeadWebServerDoesNotHideItsNeglect`, which is expected to fail.
