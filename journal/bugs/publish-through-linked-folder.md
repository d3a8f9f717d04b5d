# In a folder that was entered through a symbolic link, `publish ../m.gguf` signed another file

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The swarm's reply was not that of `run --file ../m.gguf`.

**Cause.** `filepath.Abs` removes `..` by text alone.

**Fix.** `publish`, `import`, `export` and `service install` resolve the folder first.

**Test.** `TestAPathThroughALinkedFolderNamesTheFileThatTheSystemOpens`.
