# A paused `share` went on renewing its ports with the router

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The router got four requests every 30 s during a pause, and the ports stayed open to the Internet.

**Cause.** `share` keeps its ports itself, apart from its nodes.

**Fix.** It gives them up for a pause, and asks for the same ones afterwards.

**Cost.** The router may give a port to another machine during the pause. `share` then says that the link must change.

**Test.** `TestTheRouterHearsNothingDuringAPause`.
