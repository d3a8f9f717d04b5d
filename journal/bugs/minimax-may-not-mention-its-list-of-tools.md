# With MiniMax M2, a reply failed if it spelled `<tools>` or `</tool>`

**Fixed.**

**Found by** an outside test of the clients, with a model that recites its reply.

**How it showed.** Reasoning that referred to the `<tools>` section got 400, though an exact call followed.

**Cause.** Every tag with such a word in the template's source was taken for unknown markup of replies.

**Fix.** A tag that a rendered loop of calls has only before the user's first message belongs to the instructions, and is ordinary text in a reply. Tags that are named for calls stay fatal, and so do those for reasoning unless the model's reasoning can be read, since instructions may teach such a markup.

**Cost.** Three more renderings while such a model loads.

**Test.** `TestAModelMayMentionTheTagsOfItsInstructions`.
