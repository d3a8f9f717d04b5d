# With MiniMax M2, an XML answer lost its root element `<response>`

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** The client got only what was between the tags, with status 200.

**Cause.** Both tags anywhere in a template's source were taken for ERNIE's wrapper of answers. MiniMax has them around the results of tools.

**Fix.** The source is only a hint. The tags are a wrapper if a rendering shows that the template writes them before the assistant's words, removes them from those, or asks for them in its instructions. Tags that are tokens also count, if a loop of calls shows no other use for them.

**What was tried.** Accepting only tags that the template writes around an answer would lose Hunyuan, whose template removes them from earlier answers, and Granite 3.3, which only asks for them.

**Cost.** A few more renderings while a model loads.

**Test.** `TestOnlyTagsAroundTheAssistantsWordsAreAWrapper`.
