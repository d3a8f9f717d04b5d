# Another build of llama.cpp

**Decision (stands).** A folder that the user names may hold any build. Before each load, its structures are compared with our mirrors, and a small hybrid model must give the same logits on demand as from a whole file.

## The problem

A swarm is wanted in the week that a model appears, and the pinned llama.cpp is older than that. But the engine mirrors private structures, so a build that differs could give a wrong answer.

## Options

| option | |
|---|---|
| accept a list of known versions | It is as old as the pin. |
| check only the interface | A library in which one function did nothing passed that, and gave other logits. |
| test on the user's model | The whole file is just what a chatter lacks. |
| **check the interface, and test on a generated model** | It needs no download. Its conversation has two batches, a reused turn, and experts that are read ahead. |

The result is not remembered, since a record would have to be tied to every file that the build loads. A parameter structure that has grown at its end has the same defaults, so on x86-64 we see how many bytes the library writes.

## Real builds that it has judged

| build | verdict |
|---|---|
| node-llama-cpp 3.21.1 and 3.22.1 (v0.4.0 and v0.5.0) | refused: `llama_context_params` differs |
| 3.22.2 (v0.7.0) | refused: it crashes in the test's conversation |

We also moved the pin to 3.22.2 with the script, to try that. The interface check passed, and so did every comparison of logits but those that read ahead, which crashed. That is probably because they give ggml a pick of -1, which v0.9.0 documents.
So the test has to take every path of the engine: without reading ahead, this build would have been accepted, and crashed on the first model that was larger than the RAM.

## What it does not do

A build of the pinned source as it is published is refused: without PR 22566, `llama_model_init_from_user` invents every optional tensor. Loading through a hollow file would lift that, and was not tried.
The test shows nothing about a new architecture's own graph. The gate still refuses any use of experts that it does not understand.
