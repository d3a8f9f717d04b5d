# Signing a file that changes while it is read

**Decision, which stands.** `publish` believes a web server only if it gives a strong `ETag`. Otherwise it reads the model twice, and signs only if the two manifests are equal.
Every file, on the web or on the disk, is checked once more after the last slice has been hashed.

## The problem

Hashing a model takes thousands of requests, and may take hours. The reader compared only the `ETag` and the length of each answer with those of the first. A server that sends only
`Last-Modified` gave the same empty tag every time, so a file that was replaced halfway by another of the same shape was signed as a mixture of the two. Nothing later can catch that:
the manifest is the definition of the model. Local files were not checked at all.

## The options

These were weighed by reasoning, and by the cases in `TestAFileReplacedOnItsServerIsNotSigned`.

| option | what it misses, or costs |
|---|---|
| also compare `Last-Modified` | It counts whole seconds, `cp -p`, `rsync -t` and `tar` preserve it, and some stores give every file the same one. Some servers send none. |
| read a few slices again | Two fine-tunes of one model can share the header and most tensors. |
| refuse a server that gives no strong `ETag` | Go's own file server gives none, so an operator's quickest way to serve a file would not work. |
| **read it all again, when there is no strong `ETag`** | Twice the download, once, on those servers alone. |

The second reading opens the files afresh. Otherwise a replacement between the header and the first slice would give two equal readings of the new weights, cut by the old header.
`Last-Modified` and weak tags are still compared on every answer, since that stops a doomed reading at once.

Comparing each answer is not enough even with a strong tag. One part of a split model can be replaced after its last slice has been read, and a file can be overwritten while the last
answer is on its way. Hence the check at the end. For a local file it compares the identity, length and modification time under the path with those at the opening.

## What is left

A server that keeps a strong `ETag` while the bytes change is believed. nginx makes its tag of the length and the modification time, so a replacement that keeps both goes unnoticed.
The same holds for a local file that is overwritten in place and then given its old time back.
