# Reasoning that the model had not opened came as content, with its closing tag

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A reply had `</think>` after some text, with no opening tag in it or in the prompt. The status was 200, and the content had the reasoning, the tag and the answer.

**Cause.** Within the content, the parser took that tag for a mere mention.

**Fix.** The text before the tag has already been streamed, so the reply fails. The tag still counts as mentioned if it is in code or JSON, comes after `<think>`, a space or a colon, stands between quotation marks, or comes before a space or the reply's end. If no content comes before it, it is only removed.

**Cost.** A reply also fails if it means to show that tag right after a word or a sentence, in none of those ways.

**Test.** `TestReasoningThatWasNeverOpenedDoesNotPassForContent`
