# How `publish` goes on after a break

**Decision.** A reading from a web server waits out an outage of an hour, and saves its progress in the operator's folder. This stands.

An outage of 150 s, three quarters through, ended `publish`, and the next began at the first byte: the model was read 1.78 times. Retrying alone cures that case, but not a stop, a crash or a night without a line.

- **What is saved** is the state of the file's SHA-256, the chunks' hashes and the unfinished chunks. So the stated hash still covers every byte, whichever command read it. Saving only at the ends of files would be simpler, but a part has up to 50 GB.
- **Its name** is a hash of the files' stated hashes, sizes and headers, and of the layout. Nothing has to notice a change: another file finds no checkpoint.
- **Without a stated hash** the two readings have a checkpoint each, under the strong ETag, and must still agree. A time of modification is not trusted, so such a server's model is read from the start.
- **It has its own checksum,** because a damaged chunk's hash would be signed.
- **Saving takes at most a fiftieth of the time,** since unfinished chunks can be 512 MB.
