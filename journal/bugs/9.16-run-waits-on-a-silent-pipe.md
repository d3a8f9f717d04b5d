# `kestrel run MODEL PROMPT` waits for ever if its standard input is an open pipe that nobody writes to

**Open.**

**Found by** a reading of the code.

**How it showed.** A script that leaves a pipe open gets no reply. After 3 s the command says what it is waiting for.

**Cause.** Piped text is part of the prompt, so it is read to its end.

**Fix.** None. A silent pipe cannot be told from one whose writer is slow, such as another `kestrel run`, and giving up on that would answer a prompt without its text.

**Meanwhile.** Add `</dev/null` to the command.

**Test.** `TestASilentPipeDoesNotHoldUpAPrompt`, which is expected to fail.
