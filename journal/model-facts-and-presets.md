# Where a model's details and presets are kept

**Decision.** `publish` puts a few facts from the header in the catalogue. The APIs report the context that this machine would give the model. Presets are a file of the volunteer's, and apply just before a request reaches the chatter. This stands.

An editor that found no context in `/api/show` took 4,096 tokens, and its first chat was refused under `--context 32768`.

| where the facts could be | why not |
|---|---|
| in the header, fetched when asked | editors ask about every model as they start, and a header is megabytes of vocabulary |
| in the manifest | every model would get a new version, and a list would need every manifest |
| **in the catalogue** | chosen. It costs about 250 bytes a model. A model from an earlier build has none until it is published again |

Ollama reports the trained context. That would be simpler, but a client then shortens its history too late, and Kestrel refuses a conversation that is too long. The engine's own planner gives the figure, as for a machine with no GPU, and a loaded model gives its real one.

A preset's context belongs to its model, which is loaded once. A context for each preset would load the weights again whenever two programs took turns.
A preset never hides a model of the same name, since the operator may publish one later, and the chat page would then talk to another model than it shows.
