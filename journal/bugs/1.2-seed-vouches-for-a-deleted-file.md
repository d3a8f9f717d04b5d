# A seed whose file was deleted went on vouching for it, so donors deleted the last copies

**Fixed.**

**Found by** an outside test of copies and repair, and another of the operator's commands.

**How it showed.** `/healthz` stayed green, three donors left, and the model was gone at the seed's next start or change of catalogue.

**Cause.** The seed read through its open descriptor, and never looked at the path again.

**Fix.** Before a proof, and for `/healthz`, the seed checks that each path still names the open file. If not, it is no witness and says so. It goes on serving, across a change of the catalogue too, so that donors can still copy the model. It takes up a file that is put back once all of it verifies.

**Test.** `TestASeedWhoseFileIsDeletedIsNoWitness` and `TestOriginServesButDoesNotVouchForADeletedOrReplacedFile`.
