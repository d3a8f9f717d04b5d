# How a slow request is kept from the others

**Decision (stands).** Whatever a request can make slow runs in a goroutine of its own, outside the model's turn: rendering, tokenizing, compiling a grammar, each step of it, and validation.
Its chat keeps the turn for 10 ms, and then lets the others compute. Work that passes its bound, or whose client has gone, fails only its own request. The process ends for such work only when no reply is under way.

## The problem

All chats with a model share one process, and [take turns](taking-turns.md) in it. This work ran during a turn, so it held up everybody. None of it could be interrupted, so the only remedy was to kill the process.
[A long history](bugs/long-history-ends-other-chats.md) and [a small schema](bugs/slow-schema-ends-other-chats.md) both did that.

## Options

| option | |
|---|---|
| a second process for such work | It can be killed, whatever it runs. But the tokenizer and the grammar need the vocabulary, and a grammar needs 600 kB of logits for each token. |
| let the running chats end, and then replace the process | A template that takes memory cannot wait that long. |
| **interrupt what is ours, and abandon the rest** | The template and the validator stop by themselves. A call into llama.cpp is left to end, and owns what it uses. |

Only the last was built, as `aside` in `internal/engine/llama/child`.

- **The 10 ms matter.** Turns go by time spent, and a command that has been away starts level with the others. One that stepped aside for every token under a grammar would get one token for each layer of another chat's prompt.
- **Abandoned work takes a core.** While four such calls run, requests with a grammar [wait briefly for a new process](bugs/cancelled-schemas-shut-out-others.md). If the process has had no command for 15 s and one still runs, it exits, and the next chat starts another.
- **The heap is shared now.** A template may add 256 MB to it. But another chat may park gigabytes meanwhile, so what chats announce is left out, and garbage is collected before the verdict. [Only a template that has made much itself](bugs/large-request-fails-anothers-template.md) is blamed, unless the heap grows by 1 GB. Either way it [runs once more](bugs/large-schemas-fail-anothers-template-again.md) before it fails.
- **Not bounded:** the memory that one step of a grammar takes inside llama.cpp. It grows slowly, because the time goes in comparing readings: a step that ran for about 25 s under an ambiguous, recursive schema added 17 MB.

## Work that had just ended was blamed for the next one's memory

`TestOnlyWorkThatRanAloneFailsForTheHeap` failed in 11 of 1,800 runs on 32 busy cores. We first suspected the test's use of the real heap. The fault was the product's: work gave up its lock before it delivered its result.
In between, a runaway that had waited for the lock could allocate, and the watcher blamed the work that had finished. The lock is now released after the result, and a result that is there wins over any bound. The unchanged test then passed 2,800 runs.
