# The chat page keeps a tree

**Decision.** A family of conversations is a tree, whose nodes are a turn's id with the number of its attempt. Edit, Retry and Import add paths, and overwrite no reply. This stands.

## The problem

A browser showed five ways to lose words: Retry on the last turn, an import after a Retry, an import of another way on, an export in mid-stream, and storage that filled with copies. Edit had branches, but Retry and Import each had rules of their own.

## The options

**One record for each turn,** with a pointer to its parent, stores nothing twice. But every stored conversation and every exported file would need a migration, and the rules that keep two tabs from undoing each other work on whole conversations. They had taken a dozen fixes.

**Paths as they are, with a stricter name for a node,** needs no migration: what ed313c81 stored and exported is already valid. We chose that.

- Retry saves the path as it was under a new id, and goes on in place. A failed Retry so still shows the earlier reply.
- Two browsers can give the same number to different replies. Import therefore compares the words, and numbers the attempts anew.
- A path that only continues one that is here extends it. A last reply that was cut counts as the beginning of a longer one.

## Storing a text once

A path is a copy, and Retry now makes one too. So once the browser holds a million characters, texts of 1,000 or more go under keys of their own: every attachment, and the earlier turns of a branch. [A tab of an earlier release exports those too](bugs/tab-from-before-the-upgrade-exports-no-attachments.md). `crypto.subtle` is asynchronous and absent without TLS, so the key is a cheap hash, and the stored text is compared before it is shared.

Moving a text to its key needs twice its room for a moment. A browser that ed313c81 had nearly filled would fail at that, so a save that fails is tried again with the texts where they are.

## What an outside test found

518 random actions in two browsers with two tabs each lost nothing, but found branches that the arrows skipped. Aimed tries found that a Retry in a full browser still overwrote the stored reply, and that a stopped one lost its words. Each has a page in `bugs/`.
