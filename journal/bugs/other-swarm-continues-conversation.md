# Another swarm's model of the same name went on with a program's conversation

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The machine joined a second swarm, and `serve` was restarted. The next turn came from that swarm's weights, with no error.

**Cause.** Fingerprints were read only from the current swarm's folder, so the conversation counted as new.

**Fix.** Those of the machine's other swarms are looked up too, if they have a model of that name. A conversation that may have begun with a version that only another swarm has is refused.

**Cost.** A private machine that has used a model of the same name in another swarm refuses the conversations that it does not recognise, as it does [after a replacement](private-restart-changes-version.md).

**Test.** `TestAnotherSwarmsModelDoesNotGoOnWithAConversation`
