# A new chat template that costs no weights

**Decision, which stands.** Each file's header has slices of its own, and the dense weights are cut from where it ends. The manifest lists the headers' lengths.

## The problem

Publishers often upload a model again with nothing changed but its chat template. The dense stream was cut at fixed offsets from the start of the file, so a header that grew by one
block of alignment moved every cut, and every dense slice got a new name. For DeepSeek-V3 that is about 9 GB which each chatter fetched again before its next token, and each donor before the model was safe.
Experts were never affected, since their slices follow their tensors.

## The options

We weighed these by reasoning, and built only the last. `TestANewChatTemplateKeepsEveryWeightSlice` fails without it.

| option | what goes wrong |
|---|---|
| cut the stream from its end | The number of slices stays the same, but the last slice of the header still has weights in it, and a changed header in a later part moves the cuts before it. |
| cut where the content says, as backup programs do | Sizes vary widely, and the manifest must list every cut. |
| a new slice for each tensor | Hundreds of tiny slices, each with its own lookup, file and replicas. It would also survive a change of one tensor, which nobody has asked for. |
| **begin a slice where each header begins and ends** | At most two more slices for each file. |

## What stays as it was

A manifest without `header_bytes` is cut as before, so models that are already published keep their slices. Publishing such a file again gives it new dense slices, once.
Synthetic models are still cut as one run: their replies depend on every byte of the header, and a scenario's `dense_mb` includes it.
