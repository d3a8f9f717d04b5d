# Contexts on the disk

**Decision (stands).** With `--saved-contexts SIZE`, a conversation's state is written to a file at the end of a turn, and used after a restart if its hash and its key are right. It is off by default, because the file holds the user's words.

## The problem

After a restart, or once an idle model has unloaded, none of a conversation was reused. An agent's prompt of 20,000 tokens then costs many minutes on a processor.

## Choices

| question | chosen | not chosen |
|---|---|---|
| what is saved | what [a parked conversation](long-prompts.md) is, so one path restores both, with each token in its old place | llama.cpp's own session files, which know nothing of our batches or of a hybrid's checkpoints |
| when | after a turn that leaves 384 tokens and a sixteenth of the conversation unsaved | at exit, which a crash skips, and a service's ten seconds are too short for; after every turn, which writes gigabytes for a few tokens |
| the key | the manifest's hash, the plan, the cache types, the processor, ggml's environment variables, and the name, size and date of every file of code that is loaded | version numbers, which miss a new libm or GPU driver; computing one batch again to compare, which reads the whole model |
| the check | BLAKE3 of the key and the contents, as the file's name, before llama.cpp sees a byte | |

Only Linux tells us which driver is loaded, so with a GPU other systems save nothing. A file's header is read unverified to find the closest conversation, but then all of it is checked.

With a random model of 3.2 GB, a prompt of 3,038 tokens took 27.7 s. After a restart, 3,011 were reused, and it took 3.8 s, loading included (one run, on two busy cores).
