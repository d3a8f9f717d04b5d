# The same request got another reply on another day

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** With the templates of gpt-oss, Llama and Mistral, a turn had other logits after midnight, and could then fail offline.

**Cause.** Those templates put today's date in the prompt.

**Fix.** A template that asks for the date is told "unknown". A fixed date would have told the model something false, and any real one makes the prompt depend on the clock.

**Cost.** These models no longer know the date unless a message gives it.

**Test.** `TestAPromptIsTheSameAfterMidnight`.
