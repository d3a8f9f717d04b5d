# `import` waited for ever on a drive that did not answer

**Fixed.**

**Found by** a reading of the code, and then with a FUSE drive that stops answering.

**How it showed.** `import`, `import --copy`, `import --scan` and `run --file` had not ended after 170 s. The drive stopped either before the command or amid its reads.

**Cause.** Only the store's reads of [files that were imported already](hung-import-hangs-the-chat.md) had a limit. Package `gguf` opened files by itself.

**Fix.** It now uses the same guard and reader. A look or an open has 30 s, and a sync has ten minutes. A read fails once no read of that file has returned for 30 s. Our first limit was for each read by itself, which failed `publish` with 16 readers on a drive of 700 kB/s. The error names the file, and a scan skips that drive and goes on.
At first a folder's items shared one guard, and a hung mount point then hid the sound model beside it. A guard waits in four parts, so that Ctrl-Z does not use its time up.

llama.cpp's own reads needed no change. A process that stalls ends itself after a minute, and a chat that has sent nothing moves to the next. With the drive stopped under a loaded model, the right reply came after 65 s.

**Cost.** Each read of a model's file is copied once more, for `publish` too. A file that takes over 30 s to open, as a cloud drive's may, must be fetched first. The writes of `export` still have no limit.

**Test.** `TestAnImportGivesUpOnAFileThatNeverOpens`, and `TestAChatFailsWhenItsComputationStalls` for llama.cpp.
