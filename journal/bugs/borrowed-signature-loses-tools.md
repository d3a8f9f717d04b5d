# A model with a known family's signature was not shown its tools, or its calls came as content

**Fixed.**

**Found by** an outside test of the APIs, by rendering alone.

**How it showed.** Firefunction's template has Llama 3's headers, and the word "functools". Its model never saw a request's tools, and answered with status 200. Its calls, and Functionary's, have forms of their own, which would have been content. Mistral Small 3.2's, which have `[CALL_ID]`, failed only after the reply had been computed.

**Cause.** What a template does with tools was guessed from words in its source.

**Fix.** Two probes at load. If a tool does not show, with a system message or without, the tools are written into the system message instead. And the parser must be able to read the template's own rendering of a call; otherwise a request with tools gets 400, as for any unknown markup.
An entry for each such family was the other way, but the next fine-tune would have had the same bug.

**Cost.** Of 104 real templates, two are newly refused tools: Firefunction's, and Beam's, whose calls failed before. Functionary's and Mistral Small's templates were not at hand, so made-up ones with their forms of a call stand for them.

**Test.** `TestToolsThatATemplateOnlyMentionsStillReachTheModel` and `TestToolsAreRefusedIfTheTemplatesOwnCallCannotBeRead`.
