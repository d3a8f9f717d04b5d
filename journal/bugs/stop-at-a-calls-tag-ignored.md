# A stop string that is a call's tag was ignored

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With `stop: ["<tool_call>"]` the call was made all the same. With `</tool_call>`, later calls and text were sent.

**Cause.** Stop strings were looked for only in the content, and a call is no content.

**Fix.** A stop string that begins with `<` is also looked for in the tags around a call's arguments. The reply ends before the call at an opening tag, and after it at a closing one. That leaves out gpt-oss and Kimi K3, whose calls begin with the same tags as their answers.

**Test.** `TestATagOfACallCanBeAStopString`
