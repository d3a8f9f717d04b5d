# `item_reference` reached the input of another client

**Fixed.**

**Found by** a reading of the code, and shown by a test.

**How it showed.** One client gave its message the id `1`. Another referred to `1`, and the model was shown the first one's message. A client could also put its own text under the id of a reply.

**Cause.** Every stored item could be referred to, whoever had chosen its id.

**Fix.** Only the items of Kestrel's own replies can be, whose ids are random.

**Cost.** A client that refers to its own earlier input gets a 404, which tells it to send the whole conversation.

**Test.** `TestAReferenceReachesOnlyWhatKestrelHasNamed`
