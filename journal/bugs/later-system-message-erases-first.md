# A later system message erased the opening one

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With the templates of DeepSeek V2.5 and the first R1, the opening system message, the tools and the schema's instruction were missing from the prompt, and the status was 200.

**Cause.** Those templates keep only the last system message. Kestrel probed the later ones and the opening one apart, and the opening one only in a made-up conversation.

**Fix.** All of them are probed together, in the real conversation. If one is missing, the later ones go into the user's messages, and so does the opening one if it is still missing.

**Cost.** A conversation with a system message is rendered once more.

**Test.** `TestTheOpeningSystemMessageOutlastsWhatFollows`
