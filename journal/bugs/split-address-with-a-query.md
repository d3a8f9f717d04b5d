# `publish` refused a split model whose address has a query

**Fixed.**

**Found by** an outside test of web servers.

**How it showed.** With `?download=true`, it said that the name must end in the number of the part.

**Cause.** The other parts' names were made from the end of the whole address.

**Fix.** They are made from the path, and keep the query.

**Cost.** Nodes of earlier versions fetch such a model only from peers.

**Test.** `TestEachPartKeepsTheQueryOfItsAddress`.
