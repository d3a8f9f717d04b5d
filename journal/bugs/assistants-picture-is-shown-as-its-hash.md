# A picture in an assistant's item reached the model as its hash

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** In `/v1/responses` the prompt had the words that stand for the picture.

**Cause.** When the assistant's items were joined into one message, only their words were taken.

**Fix.** The pictures are taken too.

**Cost.** None.

**Test.** `TestTheAssistantsPictureReachesTheEngine`.
