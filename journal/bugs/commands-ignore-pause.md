# The operator's commands used the network during a pause

**Fixed.**

**Found by** a review of the promises, which had been given an exception for it.

**How it showed.** After `kestrel pause`, `ban` and the other commands that sign a change still asked the trackers, as did `peers`. `publish` and `share` read a model from its web server, and `engine install` downloaded. A host that started during the pause looked up its own name, read `--releases`, and asked the trackers if its seed had to be listed.

**Cause.** Only nodes obeyed a pause, and these commands send without one.

**Fix.** Such a command refuses to run during a pause, in quiet hours and at the monthly cap, and ends if one of those begins. With `--despite-pause` it runs as before, so an operator can still ban and answer a theft, with the same check that the folder is not behind. The commands that only list still work. A tracker, a seed or a `share` that starts paused sends nothing, and treats the other trackers as silent.

**Cost.** A `publish` that runs into the quiet hours must be started again, and so must a `share` that is still reading its model from a web server. A script that signs at a paused server needs the flag. A paused start of a restored folder learns only later that it is behind.

**Test.** `TestNoCommandUsesTheNetworkDuringAPause`, `TestAPauseEndsAPublishFromAWebServer`.
