# Text that was pasted during a reply was cut, or sent line by line

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A paragraph of 4,819 bytes was sent as its first 4,095, with no error. Three pasted lines were sent as three messages.

**Cause.** Between two prompts the terminal edited lines itself, and did not mark what was pasted.

**Fix.** On Linux, macOS and the BSDs, the terminal keeps keys as they come and marks pastes for the whole conversation.

**Cost.** What is typed during a reply shows only at the next prompt. A Ctrl-C that follows a paste of over 4 kB waits behind it until the reply ends.

**Test.** `TestTextThatIsPastedDuringAReplyIsSentWhole`
