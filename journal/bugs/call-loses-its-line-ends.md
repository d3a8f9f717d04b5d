# With MiMo's template, a call's text lost its first and last line breaks

**Fixed.** A template's layout is learnt by rendering a call, and tools are refused unless an awkward call is read back unchanged.

**Found by** a reading of other engines' bug reports, and then by a scripted model.

**How it showed.** The model wrote `"\n    return 1\n"`, and the client got `"    return 1"` with a status of success.

**Cause.** Every template with `<parameter=` in its source was given Qwen3-Coder's layout, which has a line break on each side of a value. MiMo's has none.
The probe at load rendered a call with no arguments, so it could not notice.

**Fix.** `readsOwnCalls` renders values with white space at both ends, characters that markup escapes, a list and a boolean, and has the parser read them.
If they come back changed, the patterns are [derived from the template](../learning-a-templates-markup.md), and tried in the same way. The parser and the grammar both follow those patterns.

| a template that | before | now |
|---|---|---|
| pads a value with nothing, a space, or a line break on one side | gained or lost white space | exact |
| quotes, escapes or trims a value | passed the quotes or entities to the client | refuses tools |
| prints the arguments, expecting their JSON as text | showed the model Python's spelling, or refused the second turn | is given the text |

A second entry in the table of families would have fixed MiMo alone. Of the 45 real templates with tools that the tests have, none changed its patterns or lost its tools.

**Cost.** A few more renderings of three messages at load.

**Test.** `TestAValueKeepsItsWhiteSpaceInEveryLayout`, `TestARequiredCallHasItsTemplatesLayout`, `TestToolsAreRefusedIfTheTemplateChangesAValue`, `TestATemplateThatPrintsItsArgumentsIsGivenJSON`.
