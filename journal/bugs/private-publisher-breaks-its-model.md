# A publisher's private machine left her model with no source

**Fixed.**

**Found by** an outside test of a record of clients' requests.

**How it showed.** The new version got no copy.

**Cause.** That of [the same bug, found twice](private-publisher-replaces-a-model-with-nothing.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestAPublisherWhoseMachineUploadsNothingReplacesNothing`, and the script `private-publisher-breaks-its-model`.
