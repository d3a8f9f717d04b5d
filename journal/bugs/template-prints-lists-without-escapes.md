# Qwen3-Coder's prompt differed from its publisher's for a nested schema

**Fixed.**

**Found by** a comparison of the template with Python's Jinja.

**How it showed.** A line break or a quotation mark in a nested description, or in a list within an earlier call, was printed without Python's escapes. A `null` in an `enum` was printed as nothing.

**Cause.** The library that runs templates prints values otherwise than Python does.

**Fix.** A value that a template turns into a string, joins or prints by its name is spelled as Python spells it.

**Test.** `TestATemplatePrintsNestedValuesAsPythonDoes`
