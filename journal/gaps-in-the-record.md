# Conversations that the record of replies has missed

**Decision (stands).** A chatter notices that its swarm's folder has been restored, had no room for some replies, or comes from a build that recorded no replies. For a week it then suspects that a conversation which it does not recognise began with a version that it had in any swarm, or [one that the catalogue names as retired](bugs/restore-changes-the-version-of-a-newly-used-model.md). If that version has been replaced, the turn is refused with both names. An empty folder suspects nothing.

## The problem

An API request carries its history, and no version. A history with unknown replies is either a new conversation with made-up examples, or an old one whose record is lost. The first must get the newest version, and the second must not.

## Options

| option | |
|---|---|
| refuse every unknown history for a week after a replacement | It would also cover [a lost disk](bugs/wiped-chatter-changes-a-conversations-version.md), but every client that sends examples would fail after every replacement. |
| compute the old reply again, and compare | That works only at temperature 0, with an unedited history and the old weights at hand. |
| hide the version in the reply's text | Replies would no longer be those of a full local copy. |
| doubt for ever after a restore | A folder that was copied to a new disk a year ago would refuse examples after the next replacement. |
| **doubt for a week, only where there is a gap** | Examples fail only if a restore and a replacement come together. |

## Telling a copy

An empty anchor is made as each reply begins, and a second file records its name and time of creation. A program that restores the anchor cannot put that time back. Making it at each start and stop instead [missed a backup of a running node](bugs/running-backup-changes-a-conversations-version.md), and had even a refused command change the folder. Inode numbers were considered first, but ext4 gives a restored file its old number again, and FAT changes them at each mount. A file that holds its own time would look restored after a kill between its making and its filling.

## What is not noticed

A file system or a virtual machine that is rolled back keeps those times. A backup made by 9144a3cb or 82c33128 has no anchor. A version that the backup lacks is not suspected if it is another swarm's, if the catalogue does not name it as retired, or if the operator has since gone back to the backup's version. Where the system keeps no time of creation, the time of the last change stands in, so a `chown` looks like a restore.
