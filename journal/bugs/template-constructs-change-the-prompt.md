# Nine ordinary constructs of Jinja silently gave another prompt than in Python

**Fixed.**

**Found by** an outside test of answers, which compared logits with those of Python's prompt.

**How it showed.** `'[%s]' % content` gave `0`, a slice at `find` lost letters after an umlaut, `map('trim')` did nothing, and a template's last line break was kept. The status was 200.

**Cause.** The Go library gave a value for whatever it did not implement, and we had made up only for the differences that we had met.

**Fix.** [An interpreter of our own](../own-jinja.md), which does as Python does or fails. We first meant to patch the nine, but a longer list of constructs showed 53 silent differences in 93.

**Cost.** See that page. A prompt changes where the old one was wrong.

**Test.** `TestEachConstructRendersAsInPython`, `TestRealTemplatesRenderAsInPython` and `TestRandomExpressionsRenderAsInPythonOrFail` run Python's Jinja beside ours. There are also `TestWhatIsNotSupportedOrHasNoEndIsAnError`, `FuzzTemplate`, and the script `template-constructs-change-the-prompt`.
