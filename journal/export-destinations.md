# Which files an export may replace

**Decision (stands).** An export replaces only the file that had its name when it began, and only if no other version has been imported, moved or published there. It checks both again just before the rename. A name is reserved while an export or a move writes it. `chatter/destination.go` has the rule.

## The problem

`export` overwrites its file, as `cp` does. But a model's file may be the only copy of its weights, and a download can take hours, in which the name can come to mean something else. Two bugs lost a model in those ways: [a published one](bugs/export-writes-over-a-published-model.md), and [a moved one](bugs/export-overwrites-a-moved-model.md).

## Options

| option | |
|---|---|
| never overwrite | Scripts that export each new version to one name would break. |
| reserve the name, and nothing else | A reservation is in one process. It does not stop another data folder's move, or another program. |
| reserve against imports too | An import may name any part of a split model, so its names are known late. The second check covers it. |
| **reserve, check again, and compare the file's size and time with those at the start** | A file that came later is one that the user never agreed to lose, whoever wrote it. |

Another data folder's file is known only on Linux, and only while a seed or a donor serves it and so has it marked. Otherwise it is replaced as any other file is.
