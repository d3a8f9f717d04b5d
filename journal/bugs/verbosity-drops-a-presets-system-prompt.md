# A request with `verbosity` was answered without its preset's system prompt

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** With `verbosity: "low"` or the offline `web_search` tool, the prompt had as many tokens under the preset's name as under the model's. So it had with an empty system message.

**Cause.** Kestrel's own sentence became a system message, which the preset took for the client's.

**Fix.** A request says when its system message has only added sentences, and the preset's then goes before them. An empty system message counts as none, in every API.

**Cost.** None.

**Test.** `TestOnlyAClientsOwnSystemMessageDisplacesAPresets`.
