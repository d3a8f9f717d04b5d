# A data folder that was renamed while its drive was away forgot the drive

**Fixed.**

**Found by** a lead from a review, then shown by a test of the check itself.

**How it showed.** With stray slices in the bare mount point, the donor no longer expected its drive. It would then have been a witness for copies that the drive hides when it comes back.

**Cause.** The note of the drive holds the mount point's absolute path. Slices at any other path were taken to have been moved there by the owner.

**Fix.** A folder that has the mount point's name is still taken for it, if the old path is gone or had the same parent's name. The exception is a folder with the claim that the donor made on the drive, which has been copied from there. If the guess is wrong, the donor's log says which file to delete.

**Test.** `TestAFolderThatIsRenamedWhileItsDriveIsAwayStillExpectsIt`.
