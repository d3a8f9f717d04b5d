# One command while an imported model's drive was unplugged lost a retired model for good

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** With the drive back, the version was unknown, and could not be imported again.

**Cause.** A chatter deleted the manifest of any retired version that had no slices, and an import on an absent drive has none.

**Fix.** A chatter never deletes a manifest.

**Cost.** The manifest of every version that a chatter has known stays on its disk and in its memory.

**Test.** `TestARetiredImportOutlivesAStartWithoutItsDrive`.
