# A volunteer whom the trackers refused never heard of a theft, and went on running the thief's model

**Fixed.**

**Found by** a review of the code, and then shown by a test.

**How it showed.** `rotate-key --stolen` in a restored folder of a closed swarm shut out the invites that were newer than the backup. Their users got the thief's replies by the model's bare name, online too. So would a volunteer who was offline during `--stolen-folder`.

**Cause.** Only a catalogue told of a theft, and a tracker sends none to a peer that it refuses.

**Fix.** A tracker's refusal carries the charter, if that declares a theft. The node checks the root key's signature, saves the charter, and passes it to the machine's other node. It keeps its catalogue, but the models that the charter disowns are no longer listed. The genuine ones still answer to their names.

**Cost.** The message `Denied` gains a field, which older nodes skip. After a theft, anybody who dials a tracker can read the charter: the public keys, the trackers' addresses and the hashes of the genuine manifests. A charter of over 63 KiB, which names some 700 versions, is not sent.

**Test.** `TestAVolunteerWhoIsShutOutHearsOfATheft`, `TestANoticeOfATheftDisownsOnlyTheThiefsModels`.
