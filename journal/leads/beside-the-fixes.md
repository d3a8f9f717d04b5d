# What was left beside the fixes of ed313c81's bugs

**Result.** These are the remainders that the fixes did not reach, and what outside tests of those fixes saw but wrote no script for. Most were read in the code or seen once. Some were noted while fixes were still landing, so try each before you work on it.
Bugs that have a page of their own are in [the index](../bugs/README.md), and are not repeated here.

## Kept models and files

- With a full disk, no headroom and a rotten kept model, one chat downloaded about 700 MB of a 2 MB model, and failed. ed313c81 does the same.
- 56a64e4b with a restored data folder still evicts kept models from a separate drive of slices.
- A new `pull --all` that is passed to an older `serve` is saved by that one's rules.
- An import that ed313c81 called kept is kept again once its file has gone. `config cache` then refuses any size below the model's, even a raise.
- `rm` of a replaced version keeps its successor without asking whether that fits. `rm --withdrawn` does not list what it will delete.
- `list` shows no kept model of another swarm.
- `pull --background` exits 0 in silence when the projector cannot fit. `preload` does not match a bare name's tags.
- An export that nobody cancels waits for a dead drive for ever.
- A chat whose weights are all here waits for room behind chats that have no source.
- A demo that was killed leaves no list of its files, so the next deletes whatever is in its folders.

## Secrets and privacy

- On a drive without permissions, the tickets in `invite`, `joined/` and `library/ticket.pem` stay readable. So do the keys that an earlier build made for a tracker or a seed.
- A donor on such a drive gets a new identity whenever its home folder is replaced, as in a new container.
- A private `pull --all` shows its sources which experts the machine has, and does not warn.

## Caps

- One manifest arrives at the line's speed once it has been paid for. Catalogues and usage profiles are not held to `max-download` at all.
- Outside Linux, a closed connection to a silent peer may still send repeats during a pause.
- A direct query on the LAN reaches only one of a machine's processes.

## Lines without UDP

- With `monthly-cap 15MB`, 28 MB came over an unshaped line without UDP. That is one run, and was not compared with ed313c81. At 20 Mbit/s both versions stop at 16 or 17 MB. In both, a pull at the cap often says for a while that no tracker answers.
- When UDP stops in the middle of a session, a chatter keeps its dead session with the tracker for about 60 s. With the seed away, a first chat then took 47 s, and 46 on ed313c81. Two turns of a storm failed with `no tracker can be reached`, while the host was down and the other tracker restarted.
- A line of 300 kbit/s without UDP took 96 s where ed313c81 took 75, in one run.

## Donors and repair

- Retired versions are repaired only among trusted donors, only if the operator published them, and slowly among hundreds of donors. `status` shows no fewest copies for them, and `leave` says nothing if one stays short.
- A staged slice may displace the last donated copy of a retired one, on the seed's proof.
- The repair of retired versions misses a projector under `--only` and `--except`. No join of catalogues merges `discarded_up_to`.
- The roll call claims slices by their hashes alone.
- The removal of the file that says that a donor has left is not synced.
- A donor with 200,000 slices once died under a limit of 200 MB while it was forced to a tenth, on four busy cores.
- `release --when-ready` had not returned after 40 s when every donor had `--only`, and the model had a projector.

## The operator

- `invite --revoke bob` exits 0 with only a note, while an earlier invite of a lost batch, or from an earlier build, still chats.
- Of the limits that a join may pass, only that on bans is handled.
- `rotate-key --stolen` in an old backup enrols removed donors again. A spare that an earlier build left first in the list counts as the operator's seed, until the server's next `catch-up`.
- In the first 25 s after a restore, `invite NAME --publishes` exited 0, but the publisher stayed refused.
- A takeover seconds after the successor had joined found no donor. After a takeover, nodes can stay on the old catalogue beside a tracker of 56a64e4b, and nothing warns.
- A replacement once reached the swarm while a seed with an empty disk was down.
- A `catch-up` that joins 1,500 models takes 15 to 33 s, since `withRetiredAtFork` is quadratic. Their history takes 267 MB.
- A ban over 40 kbit/s took 77 s, which is over twice the link's time.
- `publish` accepts a projector of another width.
- `publish URL` signs wrong bytes if a server tells the same lie in both readings. A resumed one misses a file that was overwritten under the same strong ETag.

## Prompts, replies and the APIs

- A quoted call is still made if it ends the reply, or follows a finished sentence with no known marks.
- Words are glued together across control tokens that only fill the vocabulary. `/v1/completions` hides control tokens.
- Llama's reply that begins `[add(a, b) for` fails, and its bare `add(a=1)` is content. `<|vision_start|>` in Qwen3.5's reasoning is refused.
- A custom tool's Lark grammar is only shown to the model. Its regular expression is refused if it has `(?x)`, or a required `.{1,5000}`.
- A reasoning level of `none` does not turn off Seed-OSS or MiniMax M3. A preset's beats a request's `thinking: adaptive`.
- `citations.enabled` and `session_id` are ignored, and so is `num_ctx` in `/api/embed`.
- Base64 in a part of an unlisted type, such as `pdf_file`, fills the prompt.
- A pasted line that ends in `"""` ends the terminal's block of that kind.
- The peers' port is closed and opened again when `serve` begins to donate.

## The engine and pictures

- A WebP's Exif orientation is ignored. Animated WebP, BMP with bit fields and some progressive JPEGs are refused.
- A model without experts gives way to other chats only between a prompt's batches.
- Local files of one size and time share a version if they differ only after each tensor's first 4 kB.
- `serve --file` has no control socket, so `ps`, `stop` and `run` do not find it. A `chmod` or a hard link of its projector was seen to end it.
- A container with `--read-only` needs `--tmpfs /tmp` for pictures.
- The reranker's scores equal llama-server's, but were not compared with Python's.

## The chat page

- A download that is under way at a replacement ends with no notice.
- Another tab's save breaks an input method's composition in the Edit box.
- Import says that all of a file is here already when only its system prompt differs.
- Eleven branches with one attachment of 1.5 MB export as 17.7 MB.

## Not tried

| area | what |
|---|---|
| files | split models, `hf:` on web servers, the eviction of an interrupted pull's slices |
| donors | floods of the roll call or of proofs, `leave` with web origins, a full tracker's refusal beside a roll call, discarding 260,000 slices |
| the operator | a full disk while following, a move with 1,024 bans, a takeover beside older nodes, a publisher with a changed program |
| clients | real coding tools, the JavaScript packages, a real GPU, real photos in the page |
