# After a `chown` of the server's folder, a replacement went out without its file

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A newcomer's chat failed, although three donors had all of the earlier version.

**Cause.** A folder that looked copied held nothing back, since another copy might have announced its versions already.

**Fix.** The folder notes the versions that it has itself released since it last looked copied, and holds those back.

**Cost.** `history/provenance.json` has one more field. A version that was published before the `chown` still goes out, since that cannot be told from a backup whose version the swarm has had. So does any version in a swarm with several seeds.

**Test.** `TestAVersionThatACopiedFolderHasItselfPublishedWaitsForItsFile`, and the script `moved-folder-announces-a-version-whose-file-is-away`.
