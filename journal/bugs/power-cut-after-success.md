# A power cut soon after `publish` or `import` lost the model's file

**Fixed.**

**Found by** an outside test that cut the power to a file system.

**How it showed.** The catalogue listed a model whose file was gone. After `rotate-key`, the old key came back.

**Cause.** Nothing wrote a file that had just been copied to the disk, or the folder from which the key had been deleted.

**Fix.** `publish`, `import` and `generate` sync the files and their folders, and so does deleting a key.

**Test.** `TestAFileThatCannotReachItsDiskIsNotPublished`.
