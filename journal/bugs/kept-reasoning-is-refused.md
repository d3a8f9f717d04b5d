# A client that asked to keep earlier reasoning got 400

**Fixed.**

**Found by** a reading of what clients send to local servers.

**How it showed.** Qwen's `preserve_thinking` and GLM's `clear_thinking` in `chat_template_kwargs` were refused by name.

**Cause.** That field knew only three variables.

**Fix.** Any other boolean, number or text reaches the template. A text is quoted like a message, so it spells no control token. The engine's own variables, lists, objects and misspellings of `enable_thinking` are still refused.

**What was tried.** At first a variable that the template lacks was accepted, as other servers do. An outside test showed that `thinking_budget: 0` then left Qwen3 reasoning, with status 200. Such a name is now refused, apart from the two above, which clients send to every model.

**Cost.** That refusal comes only once the model has loaded.

**Test.** `TestAChatTemplatesVariablesReachTheEngine`, `TestATemplateIsGivenTheRequestsVariablesAsText`, `TestAVariableThatTheTemplateNeverReadsIsRefused`.
