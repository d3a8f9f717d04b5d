# With some chat templates the model never saw the question, and its answer got status 200

**Fixed.**

**Found by** an outside test that followed other projects' bug reports.

**How it showed.** Questions of 5 and of 460 bytes gave prompts of one length. The template was only a name, such as `chatml` or `mistral-v1`, or read content only as a list of typed parts.

**Cause.** Any text is a valid template, and only system messages were checked for having been rendered.

**Fix.** When a model loads, a probe is rendered for each role, as a string and then as typed parts, and the role keeps the form that shows. It must be by role: one real template of Gemma 3 wants parts only in the system message.
A template that shows the user's probe in neither form is refused, at load and by `publish`. One that raises an error is not, since it may accept other conversations. `chatml` means ChatML.

A check at load cannot see a template that drops only some messages. So each conversation is also rendered with probes in place of its texts, and gets a 400 if one is missing. To look for the texts themselves would fail wherever a template trims or escapes them.
On 168 real templates this refused nothing, and found one loss: Hermes's drop what the assistant says beside a call. That now becomes a message of its own.

**Cost.** Each request is rendered once more. A template that drops a message for what it says, and not for where it stands, is not noticed. Nor is one that leaves out the list of tools.

**Test.** `TestATemplateGetsContentInTheFormThatItReads`, `TestOnlyATemplateThatIgnoresTheUserIsRefusedAtLoad`, `TestNoMessageIsLeftOutInSilence`, and the script `template-leaves-out-the-question`.
