# Pictures

**Decision.** A projector is published as a model of its own, which the model's manifest names by its version. It is fetched when a chat first has a picture.
conda-forge's build of `mtmd` encodes pictures, on the CPU, against our own libraries. In a prompt, a picture is a run of made-up tokens. This stands, for Linux on x86-64.

## Where the library comes from

The npm packages that we pin lack `libmtmd`, and Debian 12 has no llama.cpp.

| option | result |
|---|---|
| build it from the source of our version | It would match exactly. We could not get that source, and it would add a native build for each platform |
| write the encoders in Go, on ggml | A graph for each family, always behind |
| run conda-forge's whole build in a second process | It needs MKL and a second copy of the vocabulary, and its generic kernels took **505 s** for the picture below |
| **load conda-forge's `libmtmd.so` alone, 1.2 MB** | It imports only public functions of ggml and llama. With our libraries it took **33 s**, and gave the same 40 tokens as that build's `llama-mtmd-cli` |

The library is of build 9222, which is older than ours. So it knows no projector newer than that, and a moved pin must pass the tests of pictures again. It is pinned by its hash.
It looks for `libllama.so.0` beside itself, so it is opened in a temporary folder of links.

## How the projector travels

| option | result |
|---|---|
| one more file in the model's manifest | Export, import, moving, web seeds and the fill all name or count a model's files. Older nodes would export it as a part of the model |
| a catalogue entry, found by its name | A new projector would change the replies of a version that is under way |
| **an entry that the manifest names as NAME@VERSION** | No code of the swarm changed. Quantisations of one model share its slices |

The price is that a name has one released version. So a staged model's projector takes a second name, and `publish` and `withdraw` withdraw those that no model has.
`mtmd` reads only files, so the verified slices are joined in a file in memory, which is dropped after loading.

## How a picture goes through a prompt

A message's text has a mark with the picture's hash, where the picture is to be seen. So templates, cleared results and the recognition of conversations needed no change.
Each tile becomes one negative token for each of its positions, drawn from that hash. Reuse, parking and saving then compare pictures as they do words, and a later turn encodes nothing again.

A tile is a batch of its own, and is shrunk if it would not fit in one, since some models attend to all of a tile at once. The text after it is given its positions, because Qwen's models put a whole row at one.
No such model could be had, so we gave SmolLM's weights Qwen2-VL's positions and a random projector. Its log probabilities were llama-server's to within 0.001.
That trial also showed that a second question encoded the last tile again, which for those models is the whole picture. The token after a tile is now a batch of its own.

Files are decoded in Go. `mtmd`'s decoder reads no WebP, ignores how a phone was held, and is C that would meet a stranger's file.

## What surprised us

`mtmd` gives the token -1 for a tag that the vocabulary lacks, and says nothing. Our first test took that for a tile. It is now refused, as a projector that belongs to another model.

## What it costs

SmolVLM-256M cuts a picture of 640 by 480 into 13 tiles, which took 33 s on three busy cores. Nearly all of that is the encoder, which does not yet use a GPU.
