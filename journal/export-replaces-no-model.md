# An export replaces no model but its own

**Decision, which stands.** If FILE begins as a GGUF file or an unfinished move does, `export` replaces it only if it is this very version: all its slices match, or this folder has imported all of the version from it it has not been written since, and its header [has nothing of the user's own](bugs/export-overwrites-the-users-own-template.md). Any other file is replaced as before.

**The problem.** `export` asked who was using the file, and each way of asking missed somebody: [another data folder](bugs/export-overwrites-a-model-that-another-folder-serves.md), and [its own under another spelling](bugs/export-overwrites-a-moved-model-on-exfat.md).

| option | verdict |
|---|---|
| have chatters mark their files, as seeds do | A stopped folder or another machine leaves no mark. |
| compare names without regard to case | It mends one driver. Unicode's forms and short names are next. |
| replace a file that has this version's header | A fine-tune can have its base's header and size. |
| replace a file that this folder has imported | Another file may have taken that name since, or only some of its slices may have matched. So the import must be whole and untouched. It is what lets an export mend a rotten import. |
| replace a file from which this version was published | This was in the first fix. An operator had written the next fine-tune to that path, and the export destroyed it. |
| never replace any file | It breaks a script that exports twice, for no gain. |
| **go by the contents** | It needs no knowledge of users, and one read of the file. |

The file is judged once, before the download. Its size and time are noted before that, and compared before the rename, also after a kill. When a service cannot see the folder, the command that writes the files compares the old bytes with the new at the end.

**What it costs.** An earlier export of another version must be deleted by hand. So must a damaged one that was never imported.
