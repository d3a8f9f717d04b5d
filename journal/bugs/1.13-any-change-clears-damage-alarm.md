# Any change of the catalogue made the seed forget the damage that it had found

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With the model's file empty, `/healthz` turned green after a `ban`.

**Cause.** The marks of damaged slices were cleared whenever the models were set.

**Fix.** A slice that is still listed stays marked until it has been verified again, which is tried at once.

**Test.** `TestOriginRemembersRotWhenTheCatalogueChanges`.
