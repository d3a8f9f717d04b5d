# On exFAT or a share, any user could read the API key

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** Another user read it in `config.toml`, and deleted a kept model with it.

**Cause.** The key was saved like any setting, although the node's other secrets are kept off such drives.

**Fix.** There it is saved among the user's own settings, and the file has `api-key = ["kept apart"]`. A key that an earlier version saved is moved at the next start, with advice to change it. On any drive, saving a key takes the file's permissions away from other users.

**What was tried.** A path in place of the key would be taken for the key by an earlier version, and everybody can read it. A list makes that version refuse to start. Moving the whole file would lose every limit when the drive goes to another machine.

**Cost.** On another machine, `serve` asks for the key to be saved again.

**Test.** `TestOtherUsersCannotReadTheAPIKeyOnADriveWithoutPermissions`.
