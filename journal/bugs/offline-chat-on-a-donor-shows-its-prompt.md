# After an offline chat on a donor's machine, other members could confirm its prompt

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** A later `serve` uploaded exactly the 46 slices, of 394, that the chat had used. That prompt ran from this machine alone, and three others did not.

**Cause.** A chat links each slice that it needs from its owner's donor. Only a private process recorded what it added, so the next one advertised those links.

**Fix.** The first slice that an offline process adds after a chat has begun makes the chatter private, as `--private` does. An offline chat with weights that were pulled adds nothing, and leaves no mark. Reading the donor's files without linking them was considered, but the chat would then stop working when the donor gave a slice up. Hiding only those slices would show them as gaps, once the rest of the model had come.

**Cost.** Until those slices are deleted the chatter uploads nothing, and its donor serves no imported file and keeps quiet on the LAN. The donor goes on reporting its own copies.

**Test.** `TestWhatAnOfflineChatTakesFromTheDonorIsPrivate`, and the script `offline-chat-on-a-donor-shows-its-prompt`.
