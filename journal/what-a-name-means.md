# What a name means

**Decision, which stands.** Package `cli/presets` turns a name into a model and its settings, for `run`, `show`, `stop` and every API, with a swarm or with files. `pull`, `export` and `import` take presets too. A preset comes first, and then a tag, which only `run`, `show` and `stop` complete. A context that is typed comes before a preset's. Commands that delete take no preset, and guess no tag.

## The problem

`run`, `show`, `stop` and the swarm's APIs each knew a part of these rules, and `serve --file` knew none. So a preset was [dropped with a tag](bugs/preset-is-dropped-for-a-tagged-model.md), [under `serve --file`](bugs/serve-file-ignores-presets.md), and [when a model took its name](bugs/preset-conversation-changes-model.md), and it [overruled a flag](bugs/another-preset-changes-a-reply.md). Each time the answer had status 200.

## Options

| question | chosen | rejected |
|---|---|---|
| A model gets a preset's name | The preset keeps it, unless this machine has never known the preset's model, as in another swarm. | The model takes it, and old conversations are recognised by their history: each new one would still lose its system prompt in silence. Refusing the name: an operator could then stop a user's program by publishing. |
| An API is given a bare name | It is unknown, and the error lists the tags. | Completing it, as the first draft of this rule did. A program would get other weights when a tag is published or the machine's memory changes. That mixes an index of embeddings, moves a conversation, and may start a download of 200 GB. `run` says which tag it uses, and keeps it for the conversation. |
| Whose context holds | A flag or a variable, then presets, then the saved setting. | The larger of the two, which still changes a reply that was asked for with a flag. A context for each request, which would load the model again whenever two clients alternate. |

Pointing a preset at another model is the user's own change of model, as choosing another in a chat program is. A conversation under the plain name then goes on with the new one, and one under `NAME~VERSION` is refused.
