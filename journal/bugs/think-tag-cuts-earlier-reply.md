# An earlier reply that mentioned `</think>` lost all that came before the tag

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With the templates of Qwen3, Qwen3.5 and GLM, that text added no tokens to the next prompt.

**Cause.** Templates take whatever comes before that tag for reasoning, which they drop from earlier turns.

**Fix.** The tags in an earlier reply are [broken](message-forges-control-tokens.md) before the template sees them, unless they enclose the reply's opening.

**Cost.** Reasoning that a client sends back within the content, with no opening tag, is now shown to the model as content.

**Test.** `TestAnEarlierReplyThatMentionsAThinkTagIsShownWhole`
