# One refused renewal moved `share` to a random port

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The link stopped working for as long as `share` ran.

**Cause.** Every refusal by the router was taken for a conflict.

**Fix.** A port that has been granted is given up only while another machine has it. See [the related bug](upnp-link-changes-at-each-start.md).

**Test.** `TestUPnPKeepsThePortThatIsInTheLink`.
