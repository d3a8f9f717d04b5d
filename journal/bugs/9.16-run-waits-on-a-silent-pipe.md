# `kestrel run MODEL PROMPT` waited for ever if its standard input was an open pipe that nobody wrote to

**Fixed.**

**Found by** a reading of the code.

**How it showed.** A script that left a pipe open got neither a reply nor an error.

**Cause.** Piped text is part of the prompt, so it is read to its end.

**Fix.** If there is a prompt and nothing has come for a minute, the command fails, and says to redirect its input or to add `--wait-for-input`. It does not answer, since the writer may only be slow, and the reply would then be to half a prompt. On Linux it goes on waiting if a command that is not one of its own ancestors has the pipe open for writing, as in a shell's pipeline.

**Cost.** A writer that is silent for its first minute now needs `--wait-for-input`, if it is the calling program, another user's command, or behind a socket, and on macOS and Windows.

**Test.** `TestASilentPipeIsNeitherAwaitedForEverNorTakenForEmpty` and `TestAPipelineIsToldFromAPipeThatWasLeftOpen`
