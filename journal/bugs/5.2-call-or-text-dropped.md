# An unreadable call, and text after a call, vanished if the reply had one readable call

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** Of the calls "save" and "restart", the client got only "restart", with status 200. A warning after a call was lost too.

**Cause.** The parser searched the reply's tail for calls, and threw away whatever did not match. It also ended a value at the first closing tag within it.

**Fix.** The tail is read from left to right. Text between and after calls is content, and a call that cannot be read fails the reply. A value ends at a closing tag only if another argument or the call's end follows. Text in a header that is not markup is passed on too.

**Cost.** A reply with one malformed call now fails as a whole, with a 503.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestACallThatCannotBeReadFailsTheReply`, `FuzzTheParserLosesNothing`.
