# Commands in a copy of a data folder acted on the original

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** A folder was copied while `serve` ran. `rm` in the copy deleted the original's weights, and `pull` filled the original.

**Cause.** The copy has `control.json`, with the running process's address and secret, and nothing compared the folders.

**Fix.** That file names its folder by device and inode, and a command in any other folder ignores it. Every command finds a process through this one check, so `config`, `pause` and `leave` are covered. Two other checks were considered. A path differs for the same folder in a container, or after a rename. And that the copy's lock is held shows too little: another command may hold it, and a copy made of hard links shares it. The lock decides only for a file that names no folder.

**Test.** `TestACopyOfAFolderDoesNotReachTheOriginalsProcess`, and the script `copied-folder-commands-the-original`.
