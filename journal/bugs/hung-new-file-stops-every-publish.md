# While one new model's drive did not answer, the seed announced no other model

**Fixed.**

**Found by** an outside test of failing disks.

**How it showed.** `publish` of a model on a sound disk succeeded, but chats got `unknown model`.

**Cause.** `Folder.Servable` opened the new files itself, with no time limit, in the only goroutine that follows the catalogue.

**Fix.** The folder opens no model. The seed tells it which files it has found, and looks for them under its own time limit.

**Cost.** None.

**Test.** `TestASeedDoesNotWaitForAFileThatNeverOpens`, and the script `hung-new-file-stops-every-publish`.
