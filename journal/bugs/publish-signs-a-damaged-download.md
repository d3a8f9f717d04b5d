# One damaged answer while `publish hf:` read a model was signed

**Fixed.**

**Found by** an outside test of faults that the hub's users report.

**How it showed.** One bit was wrong, once. `publish` succeeded, and volunteers then rejected the true bytes, so every chat failed.

**Cause.** A strong `ETag` was taken to vouch for a single reading. It shows only that the file has not changed on its server.

**Fix.** Each file must have the SHA-256 that the hub states. That can be computed only from start to end, while a slice lies in three tensors, so the chunks are now hashed from one reading in order. The bytes from which the header was parsed are compared too. If the server states no hash, the model is read twice. Always reading twice would have been simpler, but doubles the download of every large model, and passes a cache that is wrong both times.

**Cost.** A model on any other web server is downloaded twice to be published. So is one whose tensors lie so far apart that its unfinished chunks would take over 512 MB. A local file is still not compared with any hash.

**Test.** `TestADamagedAnswerIsNotSigned`, `TestTheBytesThatGaveTheHeaderAreVerifiedToo`, `TestReadingInOrderGivesTheUsualHashes`, and the script `publish-signs-a-damaged-download`.
