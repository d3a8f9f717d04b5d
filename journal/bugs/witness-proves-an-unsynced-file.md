# A seed or a donor was a witness with a file that a power cut would have lost

**Fixed.**

**Found by** two leads from reviews.

**How it showed.** A seed's file had just been restored, and its pages were still unwritten. `leave` deleted all 34 donated copies on that seed's proofs. On a simulated disk, a donor's file that was replaced while it ran could be proved, and was then lost in a power cut.

**Cause.** A seed never synced its files. A donor synced a changed file only at its next look, up to 20 s later, and never if the file had kept its time, as with `cp -p`.

**Fix.** `Reader.Reopen`, which comes before every proof, syncs the file and its folder. A donor skips that while the file's inode, size and change time are those that it last synced, so an audit does not wait for a busy disk. A seed syncs its file every time, because one long write changes the time only as it begins. It remembers a failed sync until the file is written again, since the system reports the failure only once.

**Test.** `TestASeedSyncsItsFileAndItsNameBeforeAProof`, `TestAFileThatIsReplacedUnderADonorIsSyncedBeforeAProof`, `TestAProofWaitsForTheDiskOnlyIfTheFileHasBeenTouched`.
