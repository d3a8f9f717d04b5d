# The best-known small reranker put unrelated texts first

**Fixed.**

**Found by** an outside test of the clients' APIs.

**How it showed.** With ms-marco-MiniLM-L6-v2 as llama.cpp converts it, "I like trains" beat "Paris is the capital of France" for "capital of France", with status 200. All scores lay within 0.13 of zero. It was the tests' own reranker, and they passed because llama-server gives the same scores.

**Cause.** The converter drops BERT's pooler, and llama.cpp then applies the classifier to the bare state.

**Fix.** A `bert` that has a classifier and no layer before it is refused, by `publish` and at any load, with the way to convert it. The tests convert their reranker that way.

**Cost.** Such a file no longer runs. With its pooler the model ranks sensibly, but its scores are llama.cpp's, and were not compared with Python's.

**Test.** `TestABERTThatReranksIsRefusedWithoutItsPooler`.
