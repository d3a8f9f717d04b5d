# With no `discard`, a replaced version that shares slices with an older one can no longer be fetched

**Open.**

**Found by** an outside test.

**Class.** Broken promise.

**Promise.** docs/guide/operate.md, "If the file is gone, the old version keeps its room"; B7, "donors supply a replaced version"; A11.

**Trigger.** Plain use, and a restart of `host`. Version 2 shares slices with version 1, as after a new template. Only version 1's file stays, and version 3 needs room.

**How it shows.** `publish` says that version 2 is gone, and would lose its last copies to a `discard`. With none, donors delete 92 of the 131 earlier slices. After the restart, a chat with version 2 fails: "no reachable holder". 4 of 4 runs; 56a64e4b too. Without the restart it still worked (twice; not traced). The bytes remain in version 1's file.

**Control.** With both files gone, donors keep everything, and the chat works. So it does with both in place.

**Cause.** The seed proves a slice by its hash, from any version's file. But `Origin.SetReplaced` in internal/store offers only versions whose own files are there, and `forgetRetired` drops the other manifests.

**Suggested fix.** Have the seed keep every replaced version's manifest, and upload whichever of its slices another file has.

**Elsewhere.** A withdrawn version's file proves too, but is never uploaded (read).

**Test.** The script of this name in `test/outside/open` is expected to fail.
