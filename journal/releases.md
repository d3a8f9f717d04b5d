# Windows, and one download

**Decision.** A release is one archive that a short script builds, with llama.cpp beside the program. This stands.

A user needed Go to build the program and Node to fetch llama.cpp, and on Windows could run no real model.

**The engine lies beside the program.** Embedding it would add 68 MB to every donor and tracker, and it would have to be written to disk anyway. The program looks in the user's cache first, so that an added CUDA backend is found.

**A script builds the archives, instead of GoReleaser.** CI has to test what is shipped, and building GoReleaser takes longer than the tests. `packaging/archive.sh` is 30 lines; the test runs the demo from its archive in a root that has six system
libraries and nothing else. The packages come from nFPM, which is what GoReleaser used.

**CUDA is one more file.** The CUDA packages are whole builds without Vulkan, and fall back to the CPU if the toolkit is missing. We take only their backend and put it beside the Vulkan build, so a missing toolkit costs nothing.
On Linux the two builds have the same `libggml-base.so`; on Windows the backend imports nothing that the Vulkan build's lacks. It has never been run.

**Windows needed four things:** `VirtualAlloc` for the arena, inherited handles for the pipes, a result from every callback, and a watch on the child's pulse that needs no read deadline. Under wine 8, the logits equal the whole file's.

Wine lacks three calls that Go makes, which the test supplies or patches out; none of that is in a release. It also found a hang in two runs of seven. Two children started at once, one inherited the other's standard error,
and waiting for the dead one never ended. Windows itself should not leak that handle, but the wait is now bounded everywhere.

## Numbers, signatures and news of a newer version

**The number is a file,** `cmd/kestrel/VERSION`, and the commit is added to it. It used to come from `git describe`, but tags do not survive every copy of a repository, so most builds had no number. The workflow refuses a tag that differs from the file.

**Signatures are Sigstore's attestations,** which name the workflow and the commit. A key of the project's own would have to live in the same workflow's secrets, so it would prove no more, and could be lost.
The workflow drafts the release, and a maintainer publishes it. It passes actionlint, and has never run on GitHub. Its `make release` has run, and made six archives, four packages and their checksums.
We had no container engine, so the Dockerfile's steps were run in a fresh Debian root from debootstrap. There, as the image's user and with no capabilities, the demo passed, and a donor joined as the compose file has it, stored copies and stopped on SIGTERM.
`docker compose config` accepts that file. **Never run:** `docker build` itself, the image for Arm, the push, the signatures and the draft.

**A page links to the project's archives** for the systems that its operator has none for. Fetching them, or their checksums, would have every `share` call on GitHub unasked. A build that is no release has nothing to link to.

**A node learns of a newer version from its tracker,** which states its own in each `State`. The version that most members run could be forged by any of them, and asking a server of the project's would tell it who runs Kestrel. The notice has only a checked number, and no address.
