# `kestrel run NAME~VERSION` said that the model was unknown

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The APIs took that name, and a refusal advised it, but `run` did not. On a new machine the APIs refused it too, although it named the listed version.

**Cause.** The forecast before a chat looked the name up in another way than the chat did. Neither asked for a newer catalogue first.

**Fix.** Both now settle the version in one way, and ask for the catalogue if this machine lacks the version.

**Test.** `TestAContinuingNameHasAForecast`
