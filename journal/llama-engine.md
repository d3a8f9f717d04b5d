# llama.cpp behind a gate, on copies of the experts

**Decision.** llama.cpp runs in a child process on verified copies of the experts, and a gate on its backend stops it until a missing expert has come.
This stands, but the copies [no longer travel through pipes](disk-to-engine.md).

An experiment before the design had shown one way: an unreadable arena, llama.cpp's `cb_eval` hook, and the store's files mapped into place. We kept the arena and replaced the other two.

Figures are from `go test -run '^$' -bench . -benchtime 1x ./internal/engine/llama`: 8 threads of an AMD EPYC virtual machine that had other work, and a 4.8 GB model with random weights.

## Mapping the store's files gives wrong answers

A mapping shows what the file holds when a page is read, and not what it held when it was verified. A `serve` may stay up for weeks, and its pages are dropped and read again without our hearing of it.

| | slices damaged under a loaded model | every expert read anew for every token |
|---|---|---|
| mapped (commit b948d62) | **a different reply, and no error** | 9.1 tokens/s |
| copied through one pipe (a106449) | the same reply | 2.0 tokens/s |
| **copied through four** | the same reply | 3.2 tokens/s, and 5.3 with the huge pages below |

The first two rates are means and the others medians, each from one run. The first column is `TestSlicesThatRotUnderALoadedModelAreNeverUsed`. Comparing timestamps would catch a write but not a failing disk, and locking the pages would catch a failing disk but not a write. So the
child holds copies, within a budget of its own. The price is the second column, which a model far larger than memory pays, and that the kernel cannot take the memory back. Memory shared with the parent would save
two copies there; it was not tried, because shared memory seldom gets huge pages (see below).

The pipes have since [given way to reading in the child](disk-to-engine.md), which still makes and verifies a copy.

Copying also freed the disk from the layer. A prompt may pick every expert of a layer, and a mapped scheme needs room for all of them at once. Now a cap of three slices gives the same logits.

## A gate on the backend, instead of `cb_eval`

`cb_eval` calls into Go for every node, cannot fail a graph, finds the router by a tensor's name, and needs another rule when the router is on a GPU. Wrapping the CPU backend's `graph_compute` has none of those troubles.
It is one call for each graph, its status fails `llama_decode`, and it reads the picks from the operation that is about to use them. The four architectures, fused tensors and the GPU needed no code of their own.
We did not measure `cb_eval` again; the earlier experiment had 90% of plain speed with it.

## The missing quarter was page size

The first warm figure was 77% of plain llama.cpp's. We suspected the gate's stops, but a tiny model, where those weigh most, had 96%. Five engines in alternation, by median time a token:

| | tokens/s |
|---|---|
| plain llama.cpp, on a mapped file | 117 |
| experts packed on 4 kB boundaries (commit f1e1cb0) | 104 |
| and huge pages for the dense tensors | 107 |
| **and each expert starting on a 2 MiB boundary** | **122** |
| and its end rounded up too, for 37% more memory | 122 |

Mean rates had been useless for this: plain llama.cpp alone gave 1,100 and 1,570 tokens/s minutes apart, since one thread that loses its core stalls all eight.

## Reusing the context can change the reply

llama.cpp uses different kernels for one token and for many, so the last bits of a logit depend on how the earlier tokens were batched. Keeping the longest common prefix, as is usual, would make a reply from `serve` depend on
the chat before it, and now and then differ from `run --file`. Instead each cut between batches depends only on the tokens before it, and only whole batches of a prompt are kept. It costs one more pass over the last reply.

## Smaller choices

- **purego alone**, without the yzma bindings: we need 50 functions, and yzma adds libffi. The cost is that `kestrel` is linked against glibc. Only `cmd/kestrel` imports the child, so the lab's nodes are not.
- **npm does the download.** Only npm knows all of a user's settings for registries, proxies and logins. The pinned hash makes it untrusted all the same.
- **Templates.** llama.cpp's C interface only recognises well-known templates. Of the 75 in its repository, the Go library that we use parses 73; for a four-message chat, all 66 that Python's Jinja also rendered came out identical.

## What went wrong

- Every test passed while the experts' buffer type was being ignored. llama.cpp tells buffer types apart by name, ours had kept the CPU's, and so it allocated the experts as well, lazily and harmlessly, until a benchmark tried 324 GB.
  A test now loads a hollow terabyte.
- On Vulkan's software device, plain llama.cpp did not finish a deepseek2 chat in six minutes. We blamed fusion, since one run without it passed, but that run also had a smaller latent rank: at the real rank it
  timed out all the same. The cause is not known, and deepseek2 is left out there. On a real GPU, an H200, it finished and was identical.
- A child that was frozen while idle held the next chat for ever. A test found it by accident: it sent SIGSTOP and cancelled a chat, and the child sometimes answered the cancel before the
  signal took hold. We had given a deadline only to cancelling, since a forward pass may take any time. The child now has a pulse, and both orders of events have a test of their own.
