# A tool with a parameter named `items` could not be used

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** gpt-oss refused every request with such a tool, and GLM and DeepSeek V4 every turn after its first call.

**Cause.** The Jinja library takes a dictionary's key before its method of the same name. Its newer versions need a newer Go.

**Fix.** A template is rewritten before it is compiled, to call Kestrel's own versions of those methods. The same step mends `split` with a limit, `string`, `tojson`, `dict`, the trimming of white space, and variables that leaked from one round of a loop to the next. Of 174 prompts from real templates, 39 differed from Python's before and one does now, with Gemma's calls, which are refused anyway. DeepSeek V4.1's template did not even parse.

**Cost.** Some models' prompts change slightly, so a turn from before the upgrade may need the swarm once more.

**Test.** `TestEveryMessageReachesTheModel`, `TestTemplatesRenderAsInPython`.
