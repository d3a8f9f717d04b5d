# Donors deleted their copies on the word of a file that another program may delete

**Fixed.**

**Found by** a review of the rules for deletion, and then shown by the test below.

**How it showed.** With the seed away, a donor left, and deleted every slice on the proofs of a trusted donor whose owner had imported the model. The model then lay in one file, which might be Ollama's, and go with its next update.

**Cause.** An anchor is safe because it, too, deletes only on an anchor's proof. That is not so for an imported file, and a proof did not say where its bytes lay.

**Fix.** A witness says so, and `retain.Anchored` ignores such a proof. That includes a file that `export --move` has written. It may still be one of an eviction's three proofs, since it is one of the copies that count. If all three are imports, the donor looks for an anchor as well.

**Rejected on paper.** An importer could simply refuse to be a witness, which needs no new field and binds older donors too. But a tracker cannot tell which holders are importers, so evictions beside one would fail, and repairs would wait for that room.

**Cost.** `Verified` gains a field in protocol 12. [Older donors need more care](import-is-an-anchor-beside-an-old-donor.md). Where all the other holders are importers, a deletion waits for the seed.

**Two suspicions that this settles.**

- *`rm MODEL` ends an import with no hand-over.* It deletes no byte of the file, and now no deletion has relied on that file. The swarm loses a copy as when a donor is switched off, and repairs it. If it was the only one, `import` brings it back. The help used to say only that donated copies stay, so it and the command now say that the file is no longer served.
  Keeping the import would have left an owner no way to stop serving one file, and refusing would need a running donor, the network and a new flag for a command that deletes nothing.
- *While the seed is stopped, its file counts as the copy of a donor that has imported it.* The file is then counted once, and really is served. No deletion rests on it, and the donor gives it up within 5 s of the seed's return.

**Test.** `TestATrustedDonorsImportedFileIsACopyButNoAnchor`, `TestNoPermitBreaksAPromise`.
