# Retired room stayed withheld for up to ten minutes after its web server had come back

**Fixed.**

**Found by** reading the code.

**How it showed.** A donor that finds no anchor for its retired slices withholds their room, for twice as long each time. A seed's return ended that wait, but a web server's did not, so a repair or a lowered cap waited out the timer.

**Cause.** The donor watched only for anchors that a tracker names.

**Fix.** While it withholds room, it also asks the web server for one of those slices every ten seconds. That has a task of its own: in our first version a server that hung would have kept the donor from noticing the seed.

**Cost.** One request every ten seconds, from a donor that needs the room, to a server that has lost the model. A server that sends wrong bytes [was still waited out](withheld-room-outlasts-a-web-servers-lies.md).

**Test.** `TestWithheldRoomIsOfferedOnceTheWebServerIsBack`.
