# A paused `share` goes on renewing its ports with the router

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The router got four requests every 30 s during a pause. They stay within the home.

**Cause.** `share` keeps its ports itself, apart from its nodes.

**Fix.** None has been tried. A port that is given up may go to another machine, and the link would then be dead after the pause.

**Meanwhile** stop `share` if the router must hear nothing.

**Test.** A script shows it.
