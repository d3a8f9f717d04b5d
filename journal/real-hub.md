# How Kestrel talks to Hugging Face

**Decision.** A `/resolve/` address is asked with HEAD and no range, as the hub's own client does, and the signed address that it gives is used for every range until it fails. Volunteers follow a squashed commit to `main`.
The seed watches each origin. Volunteers use the user's proxy, after checking the server's addresses themselves. This stands. None of it has run against the real hub.

## The problem

The first version was written from a guess at the hub, and tested on an nginx that matched the guess. pulsys-io/pulsys (`internal/proxy/redirect_range_pin_test.go`) reports that the hub signs its redirect for the `Range` that was sent, and for any range if none was.
Kestrel sent the first range with the request, and kept the redirect. On a stand-in that signs so:

| | before | after |
|---|---|---|
| `publish` of 64 MB | fails with 403, after 6 resolves | works, with 2 |
| `pull --all` of 384 MB | fails after 88 s, with 145 resolves and 838 refusals | works in 1 s, with 1 |
| requests during a wait of 90 s that `RateLimit` asks for | 10 | 1 |
| a chat after the pinned commit was squashed away | fails with 404 | works |

## Options for the redirect

| option | verdict |
|---|---|
| resolve for every request | A paced download makes about 60 requests a second, and the hub allows 10. Not built. |
| GET with no range | It matches the report, but a mirror that has the bytes itself would start to send the whole file. Not built. |
| HEAD with no range | Chosen. `huggingface_hub` does that, and then uses the `Location` for its downloads. A mirror that answers 200 costs one more request for each file. |

A resolver is known by the form of its path, and not by its host: an operator may publish through a mirror that volunteers have not configured.

The failure had a second cause. A request that had waited while another followed the redirects used that one's result, and failed for good if it was refused. It now follows the redirects itself, so a server whose addresses are good for one request works too.

## What else the hub's documents and client showed

We read `docs/hub/rate-limits.md` and `storage-limits.md` in huggingface/hub-docs; `constants.py`, `utils/_auth.py`, `utils/_http.py` and `hf_uris.md` in huggingface/huggingface_hub; and llama.cpp's `gguf_filename_is_model`.

- A 429 gives its wait in `RateLimit`. The quota is the user's and not the file's, so all files that have no signed address yet wait together. The window is five minutes, so a chat or a pull that meets it can still run out of patience; its error says how long is left.
- The token has three more places than we looked in. One from a browser login expires and is replaced in its file, so the file is read for each use. The hub answers 401 to a bad token, so the request is repeated without it. Kestrel does not renew tokens or read profiles, since that would mean writing the other tool's files.
- 401 is also the answer for a repository that does not exist, so the advice names both causes.
- llama.cpp matches `mtp-` in lower case only, anywhere in the name. We do the same: a name with `MTP` in capitals may be a whole model.
- Squashing is what the hub advises for a large history. A volunteer can take the file from `main`, since it has hashes. `publish` has none, and never does.

## Telling the operator

A model that is quantised again usually keeps its size, so asking for one byte is not enough. The seed also checks one slice whenever the `ETag` is new. It forgets the redirect first, because a signed address outlives the file.
The first check comes after five minutes, since `publish` has just read the file. `doctor` asks at once.

## A proxy

Volunteers used none, because the rule against calling the user's own network is enforced when dialling, and a proxy dials by itself.

| option | verdict |
|---|---|
| trust the proxy | An operator could send it to the user's intranet. |
| look the name up first | The name's owner can give the proxy another answer. |
| that, and give the proxy the address | Sound, but a proxy that filters by name refuses it, and many such networks resolve no outside name. |
| by name over HTTPS, by address over plain HTTP | Chosen. Over HTTPS, a machine that a second answer leads to has no certificate for the name, and is sent no request. |

What remains: an HTTPS name that only the proxy can resolve, and that is an inside server's real name, is left to the proxy's own rules.
