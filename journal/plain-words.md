# Comments and messages that can be read alone

**Decision:** every comment and message of the product names its subject, and a random draw tests that. It stands.

## The problem

The test is that someone new to the code is shown thirty comments and ten messages, drawn at random and each by itself, and says correctly what
nine in ten mean. Two draws scored 39 and 35 of 40, against a bar of 36. Error messages were the weak spot. The repository had no way to repeat a draw,
and only the lines that had been misread were reworded afterwards.

## The options

1. Reword what a reader misses, and draw again. A draw sees 40 of some 7,300 texts, so this would fix about one in two hundred of the bad ones each time.
2. Read every text by itself, without its code. That is what was done: about 1,000 messages and 6,300 comments.

`lab/wording` finds the texts with Go's parser. It lists them all, or draws some from a seed:

```sh
go run ./lab/wording -list message
go run ./lab/wording -seed 1 -places places.txt >questions.txt
```

The reader gets only `questions.txt`, which has no code and no file names. The draw leaves out tests, the web pages' text, and strings of fewer than three words
that are neither errors nor log lines. A few of the strings that it finds are not meant for people, such as chat markup and grammars.

## What was wrong

Nearly all comments on declarations could already be read alone. The faults were of five kinds:

| fault | before | after |
|---|---|---|
| An error says "it", and leaves its subject to whoever wraps it | `it ends inside its header` | `the file ends in the middle of its header` |
| A log line has no object | `cannot serve` | `cannot read a slice that a peer asked for` |
| One log line serves for two opposite events | `the tracker has begun, or is done, waiting…` | a line for each |
| A comment in a function gives the reason, but not what it is the reason for | `The neighbours have only a part of the slice.` | `Ask the web server, because the neighbours have only a part of the slice.` |
| A comment uses a word that only its package defines: want, ask, witness, dip, call, gate | `a witness did not prove its copy` | `another donor did not prove that it has a slice that this donor wants to delete` |

Reading them all also found advice of `kestrel doctor` that a rename had garbled into "RewriteIfDamaged its permissions". No test matched that sentence.

The price is length. A wrapped error now sometimes names its subject twice, as in `bad invite: the invite is for an older kestrel`.
A few phrases were kept word for word, because tests of faults or other programs match them: `no reachable holder`, `behind the swarm` and `prompt is too long`.

One rewording was taken back. Two errors about slices had gained the word `llama.cpp`, by which the checker excuses a turn while it is killing the engine.

The lab and the tests had private words too. A *vice* is now a misbehaviour, a *bell* a wake-up pipe, a *parcel* a segment, an *errand* relayed bytes, and an *agenda* an event queue.
A *mob* is a botnet, and its *blows* are hits.
The scenario key `boast` stays, because it is part of the format.

## The test after this pass

A reader who knew only the project's opening paragraph was given the draw of seed 270106, at 08ea48ba. We counted every answer that the reader marked as unsure as wrong, which leaves **36 of 40**, against a bar of 36.
All ten messages were read correctly. The four misses were comments that used *stand-in*, *ballot* and *enrolled* without saying what they are, and one that had to be read twice. Those four are reworded,
but others like them must remain, since the draw is a sample.
