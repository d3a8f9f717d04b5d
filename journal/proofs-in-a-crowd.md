# How a witness answers many donors at once

**Decision.** A witness has one queue of readings. A reading answers every question that came before it began. A question that cannot be answered in good time is told when to come back, and a donor waits for its turn at a seed. This stands.

**Problem.** Where nobody is enrolled, the seed reads a whole slice for each copy that any donor deletes. With its file on a hard disk, 60 donors that shrank freed 2 of 14,460 MB in 150 s, and all 60 `leave`s failed.
Eight readers shared the disk's arm, and up to 30 s of readings waited behind them. Askers gave up after 8 s or 25 s, their readings ran all the same, and they asked again. So every reading ended too late.

| option | why, or why not |
|---|---|
| only drop abandoned readings | with 60 askers of 20 MB slices, each still waits 10 s a slice, beyond its patience. With 600 no proof would be fresh |
| a signed, short-lived list of verified slices | a proof would then rest on a reading from before its question, which is a weaker rule |
| say "busy", with no line | whoever has just been answered asks again first, and one network can keep every other out |
| **share readings, admit by the backlog, and keep a line** | below |

**Results.** `test/outside/disk/proofs-jam-the-seeds-disk.py` simulates a disk of 120 MB/s and 10 ms a seek under ext4. These are single runs on three busy cores. The times include about 30 s of handing over, in which little is proved.

| 60 donors leave | freed | the seed's disk |
|---|---|---|
| all with the same 240 MB, before | nothing | 47 MB/s |
| the same, with the queue | 14,460 MB in 150 s | 44 MB/s |
| each with 80 MB of 1.2 GB, with the queue and the kept block | 4,808 MB in 64 s, and 125 MB/s once under way | 102 MB/s |

Both ran once more on a74ea2ac, on two cores, and no `leave` failed. With the same 240 MB they freed 14,412 MB in 70 s. With 80 MB each they freed 4,811 MB in 74 s, which is 65 MB/s against an aim of half the disk's 120. The seed read 98 MB/s once under way.

With 25 donors leaving, a chat that only the seed could serve took 2.6 s, against 2.2 s beforehand. Without the queue such a chat had taken 13 s.

**A wrong guess.** We blamed the disk's 47 MB/s on the eight readers, but one reader got 44. Weights are not aligned, so each direct read of a megabyte began in the last block of the one before, which cost a seek. The reader now keeps that block. A real drive's own cache may hide that cost.

**What keeps the rule.** The sample, the sync and the last look at whether the witness keeps the slice are still each asker's own. A reading that began before a question never answers it.

**The minute of C13.** When this queue came, the promise gained the words "no faster than its disk", which looked like an exception in place of a fix. They are gone again, since the minute never covered an anchor's reading.
The first wording was "within a minute, but keeps each until an anchor has proved it", and [9144a3cb already recorded](bugs/9.19-documents-contradict-each-other.md) that a great deal of reading takes longer. 56a64e4b named only ceilings on that reading, and freed 2 MB in 150 s here.
No program could do otherwise: D23 wants every byte read after the question, and a disk of 120 MB/s reads 7 GB in a minute. Trusting an earlier reading or a sample [has lost a last copy](bugs/1.5-witness-with-rotten-files.md). The conflict is now stated where the other two are.

*Why no program keeps the minute.* Let an anchor's disk read r bytes a second, and let a donor have to free more than 60 r bytes of different slices that only this anchor has. After a minute some byte of those is unread.
The world in which that byte is sound and the one in which it is rotten have looked the same to every node, so the donor acts alike in both. If it deletes, it loses a last copy in the second, against A13. If it does not, it misses the minute in the first.
56a64e4b's ceiling of 512 MB a second is this bound for one value of r, and so was false for any hard disk.

It is still a condition that C13's own row lacked at 56a64e4b, where only the guide said that "tens of gigabytes take longer". And it does not explain the table's second row: those donors shared 240 MB, which the disk reads in 2 s, but they did not ask for a slice at the same time.

**Limits.**

- A donor that is not trusted waits one round of the line for each question, even for a repair's room.
- Only a seed is believed when it says to come back, or a stranger could keep a donor waiting for ever. A seed stops saying so once no reading has ended for 30 s.
- Readings are taken in the models' order, but only among those that are being waited for. A donor still asks in its order of deletion.
