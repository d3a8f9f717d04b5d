# A question, a result or a tool's parameters in a neighbouring field was dropped

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A `tool_result` with `text` in place of `content` got status 200, from a prompt without that text.

**Cause.** One struct decodes every kind of block, so the check for unknown fields let each kind have the others' fields.

**Fix.** Text in a field that its kind does not read gets a 400 that names the right field. A mere copy of the right field is allowed, since clients that translate between APIs leave those. A format of type `text` with a schema is refused too.

**Cost.** None.

**Test.** `TestAFieldIsHonouredOrRefusedWhereverItStands`, and the script `misplaced-field-is-dropped`.
