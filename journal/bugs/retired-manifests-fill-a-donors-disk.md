# In a swarm of many models, copies of the catalogue fill a donor's whole disk, whatever its limits

**Open.**

**Found by** an outside test.

**Class.** Broken promise.

**Promise.** C12: "No write leaves less than `headroom` free". G6: a catalogue may have 4,096 models.

**Trigger.** A swarm has over about 700 models, and the operator runs `rotate-key --stolen`. A running donor is banned, or its invite is revoked, so it gets the short notice.

**How it shows.** 3 of 3 runs. A donor with `--disk 20MB --headroom 100MB` grows from 7 to 230 MB in seconds, and leaves nothing free. With 1,672 models it wrote 800 MB. Plain use does it slowly: there, 40 withdrawals added 39 MB of disk, and about 45 MB of memory, to every donor. A full catalogue should take 11 GB. 56a64e4b allowed only 256 models.

**Control.** A plain `rotate-key` writes nothing more.

**Cause.** `folder.save` in internal/model/metadata writes the whole catalogue, in base64, into the record of each retired manifest, and again into its spare. `withoutDisowned` retires them all. No such write counts against `disk` or `headroom`, and only a `discard` frees them.

**Suggested fix.** Save each proving catalogue once, by its stamp, and let records name it. Keep none for a version of which the donor has no slice.

**Elsewhere.** `operator/history` keeps whole catalogues: 360 MB after 1,672 publishes.

**Test.** The script of this name in `test/outside/open` is expected to fail.
