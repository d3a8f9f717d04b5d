# From a link to a reply, by the manual alone

**Decision.** The guides stand, with two corrections. A newcomer got from a link to a reply on the page, and through a coding tool's edit, but needed a terminal twice. The page now installs the engine, so that is down to once: to start the program.

The trial was made on 20d33b70, by a model that had read only the README, the guides and the API's page, and no code.
The operator and the newcomer had empty homes, in one network namespace. The program was built with `go build`, so it had no engine. The model was Granite 3.1 1B-A400M, the browser Chromium 156, and the tool aider 0.86.2.

| step | what happened |
|---|---|
| `kestrel share granite.gguf` | It printed a link within 25 s. It said why it had no profile, and that the swarm could not be reached from the Internet. |
| the link, in the browser | The page had the download and its command. The checksum matched the one that `share` had printed. |
| `kestrel serve`, and the link pasted on its page | A link that was cut short got a clear error. One with words before it joined. |
| the first message | **It failed:** `llama.cpp is not installed`. The guide had said that a first chat offers the download, which only a chat in a terminal did. |
| `kestrel engine install`, and the message again | The install took 7 s, and `serve` needed no restart. The reply began after 22 s, on two shared cores and loopback. |
| aider, with `OPENAI_API_BASE` and any key | Every request was answered. Asked to make `add()` add, the model wrote a `multiply()`, as in aider's own examples. Told which line to change, it made the right edit in 30 s. |

## What misled

| where | what | now |
|---|---|---|
| the chat page | A missing engine showed only after Send, with a command to type. | The page offers to install it. |
| `share` | The friends' download had no engine, and nothing said that they would need `npm`. | `share` and its guide say so. |
| the chat page | "Sent to others" was 3.1 MB on a machine that had served nobody, since it counts acknowledgements. | The label says so. |
| the chat page | The forecast of a first chat stayed up during the reply, and with the whole model on the disk. | It goes. |
| the join page | It polled a path that answered 404. | Fixed. |
| the missing engine's error | It names `kestrel`, which a friend who has only unpacked the download does not have on the path. | Any error that advises a command then says what to type. |
| the tracker's log | `too few donors: 853`, where 853 counts slices, and there were no donors. | Its key is `slices_by_cause`. |
| the guide to chatting | It did not say what to give a coding tool, nor that a small model cannot drive one. | It does. |

**Not tried:** a release's archive, a second machine, and a tool that works by calls, whose prompts of 10,000 tokens this model does not follow.
Left to its defaults, aider also tries to fetch a list of models' prices from the web, which the namespace could not reach. `--model-metadata-file` stops that.
