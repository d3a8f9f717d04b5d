# Drives that lack a call

**Decision.** A drive may lack permissions, links, times, or the syncing of folders. It must sync files and have locks. A secret is never written where other users can read it. This stands.

On a drive that refused `chmod`, nothing started. On exFAT through FUSE, which accepts the call and ignores it, the node's key and the secret of the control socket were readable by everyone.

| option for secrets | why not |
|---|---|
| go on, with a warning from `doctor` | the control secret lets another user write files as the owner |
| refuse the drive | large models are kept on just such drives |
| **keep the secret among the user's settings, with a pointer on the drive** | chosen for a node. On another machine a volunteer has a second identity, and says so |

A service that root installs can write nowhere in a home folder. At first it therefore did not start on such a drive, and lost the node's identity as it tried. Its unit now gives it a folder of systemd's in place of the user's settings.
One that runs as a user is shown that user's folder of secrets. The unit was checked with `systemd-analyze verify`, and not run under systemd.

A key that could not be read was at first taken for a lost one, and its pointer was overwritten, so one start as the wrong user ended an identity. Such a start now fails.
A key that is missing cannot fail the start, since a container forgets its settings each time. It gets a substitute of the same name among this user's settings, and the pointer stays, so the first key counts again once it is back.

The swarm's own keys cannot be replaced, and a backup of the folder must have them. So `init` refuses such a drive instead.

Whether a drive protects a file is found by making one and looking at its mode, and at the folders above. The error of `chmod` says nothing: a share that is mounted for one user refuses it, and is safe.

A folder's sync that is not supported is ignored, and a file's is not, so a copy that cannot be saved never counts. A drive with no locks is refused, with the mount option that gives it some.

`join`, `run`, `pull`, `export`, `import`, `rm`, `donate` and `config` were tried on exfat-fuse and on bindfs. No NAS was.
