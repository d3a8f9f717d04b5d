# A client that asked to keep earlier reasoning got 400

**Fixed.**

**Found by** a reading of what clients send to local servers.

**How it showed.** Qwen's `preserve_thinking` and GLM's `clear_thinking` in `chat_template_kwargs` were refused by name.

**Cause.** That field knew only three variables.

**Fix.** Any other boolean, number or text reaches the template. A text is quoted like a message, so it spells no control token. The engine's own variables, lists, objects and misspellings of `enable_thinking` are still refused.

**Cost.** A variable that the template lacks is accepted, and changes nothing.

**Test.** `TestAChatTemplatesVariablesReachTheEngine`, `TestATemplateIsGivenTheRequestsVariablesAsText`.
