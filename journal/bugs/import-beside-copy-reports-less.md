# Beside `import --copy` or `rm`, an import reported less than the whole model

**Fixed.**

**Found by** an outside test of the disk.

**How it showed.** It did so in 6 of 219 runs. An offline chat could fail in the same way during a copy.

**Cause.** A copy takes each slice out of use while it replaces the link with a file. And `rm` could delete the slices between the import and its report.

**Fix.** A slice that is being copied counts as here, and a chat waits for it. An import claims its slices, so that `rm` is refused meanwhile.

**Test.** `TestAnImportedModelStaysWholeWhileItIsCopied`, `TestAnImportIsWholeBesideRemovals`.
