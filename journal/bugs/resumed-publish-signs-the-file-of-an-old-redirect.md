# A resumed `publish` signed a file that its address no longer led to

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** `latest.gguf` came to redirect to another file with the same size and time, and so the same ETag. The old file's hashes were signed.

**Cause.** A saved reading was identified by the first address and the ETag, which speaks only for the address that gave it.

**Fix.** The host and the path that the redirects led to are part of the version. A file that is overwritten in place with the same strong ETag still passes for the same, since its server says so.

**Cost.** A reading begins afresh if its redirect leads to another mirror, unless the server states a hash.

**Test.** `TestAnETagSpeaksOnlyForTheAddressThatGaveIt`.
