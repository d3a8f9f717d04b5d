# After a short stall, `publish URL` said that an unchanged file had changed

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** A name had two servers with the same bytes, each with its own ETag.

**Cause.** [The detour](short-stall-moves-web-chats-to-a-broken-address.md) led to the second server, whose ETag was compared with the first's.

**Fix.** Another version, or a refusal, at an address that only stands in for a slow one is a passing failure. It ends the detour, and the usual address decides.

**Cost.** A real change is reported one request later.

**Test.** `TestAFaultAtTheOtherAddressEndsADetour`.
