# An operator's own hub mirror was signed as the model's address, although the hub had the model

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** With `HF_ENDPOINT=http://localhost:8090`, `publish hf:` signed that address. A volunteer's chat failed, and the hub got no request.

**Cause.** The permanent address was built from the endpoint in use.

**Fix.** If [members would refuse the mirror](publish-signs-the-operators-own-mirror.md), and the hub gives the same commit's file to a stranger, the hub's address is signed and the model is read through the mirror. Always signing the hub's address would break swarms that publish from a hub of their own, or from a public mirror where the hub is blocked.

**Cost.** One more request to the hub. A gated model cannot be published through a private mirror.

**Test.** The script `clients/operators-mirror-is-signed-for-everyone`, which needs a stand-in for the hub.
