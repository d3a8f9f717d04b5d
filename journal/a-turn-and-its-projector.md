# A turn with a picture acquires the projector as it does any weights

**Decision, which stands.** A turn with a picture fetches the projector with its own patience, in groups that fit beside the model's dense weights. It verifies the projector's files, and saves those that are gone. Any turn fetches the projector's manifest, but only one with a picture waits for it. All of this is in `node/chatter/projector.go`.

## The problem

The projector was a step of loading the engine: one lock, one pager that took it for a model, and nothing afterwards. Outside tests found that a picture [waited out another's patience](bugs/picture-waits-out-anothers-patience.md), [failed in a small cache](bugs/small-cache-cannot-show-a-picture.md), [did not repeat offline](bugs/picture-turn-does-not-repeat-offline.md), [ended an old conversation](bugs/replaced-conversation-cannot-see.md), and [passed over a kept version](bugs/kept-model-stops-seeing-offline.md). Experts had none of these faults.

## Options

| question | chosen | rejected |
|---|---|---|
| Where is the room? | Beside the dense weights, through `Pager.Companion`. A picture needs a cache of the dense weights and one of the projector's slices. | Before the turn is admitted, which needs no more cache than words do. But the engine cannot take a projector before its model, so each waiting request would hold a copy in memory. |
| Who sends it to the engine? | Every request that finds it missing. The engine refuses a part that would leave a hole. | One sender under a lock, which lends its patience to the others. |
| How is it saved? | By fetching it again after the turn, or else a notice. | From the engine's memory, as experts are. The library keeps the weights in its own form, so the file would have to stay in memory too. |
| When is the manifest fetched? | Beside each turn, until it is here. | With the model's manifest, which would make words wait for it. |

## A wrong guess

The first rule said that a model that sees never answers blind. A client cannot take back its history, so one damaged picture in a tool's result would have ended a conversation for good. [The picture's own faults are still told to the model](bugs/seeing-model-is-blinded-in-silence.md), and only those.
