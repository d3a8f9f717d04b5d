# Chat templates lost white space

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** Every GLM 5.2 prompt had `Reasoning Effort:Max`, without its space.

**Cause.** The Jinja library trims the nearest text beside a tag, even across other tags.

**Fix.** Before a template is compiled, tags that touch are given a space between them, which the second trims.

**Test.** `TestTemplatesRenderAsInPython`.
