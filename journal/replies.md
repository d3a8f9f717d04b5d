# Reading what real models say

**Decision.** One table of patterns describes how each family of models marks its reasoning and its tool calls, and both the parser and the grammar follow from that table. This stands.

Replies used to be passed on as they came. gpt-oss failed on its second turn, because its channel tags came back as history and its template refuses them. Reasoning ran into the answer, and a tool call was just text.

## One description for each family

| option | |
|---|---|
| llama.cpp's own parsers, in `libllama-common` | They have only a C++ interface, which a program without cgo cannot call |
| a hand-written parser and grammar for each family | Thirteen of each, and each pair can drift apart |
| **a table of patterns, from which both follow** | A family is about five lines of `dialect.go`, such as `<tool_call>$NAME$ARGUMENTS</tool_call>` |

No large trained model could be run, so the ground truth is each family's real template, which shows how its model was taught to write calls. The tests render calls through twelve templates and parse them back.
Three more kinds of test close the circle: a model that recites a script through llama.cpp, with real control tokens; a random model that a grammar forces to call a tool; and an independent validator on whatever
a schema's grammar allows. Kimi K2, GLM 4.5 and DeepSeek V3.2 and V4.1 are tested on written samples only.

- **Calls that the model chooses to make are not constrained.** A grammar that differs from a model's habits by one line break could make it worse, and we had no way to see that. A call that cannot be read fails the reply, and so does a strict tool's call that breaks its schema.
- **Calls are read when the reply ends.** No client can use half of one. Text that follows them is content. [Tokens tell](markup-is-tokens.md) a call from a quotation of one.
- **A schema that cannot be enforced is refused**, naming the keyword. Ignoring `multipleOf` would be a wrong answer that looks right.
- **What a template cannot say about tools goes in the system message.** DeepSeek V3's templates never mention the tools, and Mixtral's has no notion of them.

## Markup that is not in the table

**Decision (stands): the table grows no further, and unknown markup is an error that points to `kestrel export` and llama.cpp's own server.**
We used to teach every unknown model one way to call tools. Gemma 4, Mistral and LFM2 were trained on ways of their own, and whatever they wrote in those came back as content, with their reasoning.

| option | |
|---|---|
| add each family | New ones appear faster than we can test them, and we have no trained model of any to test on |
| list the families to refuse | It is the same race, and the next family's markup would still pass as content |
| refuse every unknown model | Plain chat works with them |
| **recognise markup by its shape** | A tag that names thinking, a channel or a tool counts if the template has it, or if it is a single token of the vocabulary. LFM2's template never shows its tags, so both are needed |

A request is refused before any computing when the template shows that it invites such markup. Otherwise the reply fails at the first tag. Markup that is not shaped like a tag, such as bare JSON, still passes as content.
A prompt that ends by opening reasoning with such a tag is refused.

## How much of a conversation is evaluated again

A reply must not depend on earlier chats, and logits depend on how tokens were batched, so only whole batches are reused ([why](llama-engine.md)). Batches end at the end of a message once they have a least size.
Small batches are slow, because each reads nearly every expert of a layer for few tokens. Large ones leave more to evaluate again at the next turn.

A prompt of 2,000 tokens in 21 messages, against one message, on one thread by CPU time. The machine was heavily loaded, and single rates varied by 40%.

| least size | 32, as it was | 128 | 256 | 512 |
|---|---|---|---|---|
| speed | 71% | 73% | 83% | 104% |

We chose 384 for the CPU, the largest for which a turn after 3,000 tokens evaluates under 15% of them again. On a GPU it is 512. The price is that a conversation shorter than that is evaluated whole at each turn.

A hybrid's second turn then took a median 11% of its first, but up to 21%, against an aim of 15%. A long message is cut every 512 tokens, and a tail of under 384 shared its batch with the opening of the reply, so it was read again.
Those are the last tokens, whose attention costs most: 13% of the tokens took 18% of the time. Now a message of 384 tokens or more ends its batch, however small that leaves it. Short messages are batched as before.

The second turn as a share of the first, for six lengths from 2,800 to 3,300 tokens. `-bench HybridsSecondTurn`, one run of each, on two threads of a busy machine:

| the first turn is | before: median, worst | now |
|---|---|---|
| one message | 9.8%, 21.2% | **4.8%, 5.2%** |
| 21 short messages | 10.5%, 15.2% | 11.7%, 13.1% |

The second row's batches did not change, so its difference is noise, and its worst case is at the aim. A smaller least size would mend that, and miss the aim for prompts of many messages.
The extra small batches cost little: four messages of about 600 tokens run at 94% of the speed of one, as do 21 short ones.
On a GPU no batch ends early, since one that streams experts from RAM takes nearly as long whatever its size.

A hybrid's recurrent layers cannot drop tokens, so it used to start from nothing at every turn. It now saves their state after each batch, and keeps six: the latest, and the others spread out, for an edited conversation.

## Smaller things

- Nothing can interrupt the Jinja library, so a template that runs for 10 s or takes 256 MB ends the child process, and the chat says why.
- The logits were hashed at every token, 600 kB each for a real vocabulary. That is now done only when asked for.
- The first model that we trained for the demo learned from whole verses, and when greedy it repeated "nor to the land of Egypt" without end. The second learned from sentences of at most 24 words.
