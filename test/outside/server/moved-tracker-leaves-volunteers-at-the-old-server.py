#!/usr/bin/env python3
"""B7 and B8: a replaced version answers only when no tracker can be reached, and the reply then says so. E7: nodes follow tracker changes.

The operator moves the server: restores the backup on a new machine, gives the tracker its new address with `trackers --add`, and starts `host` there. The old server
stays up, as the guide advises, so that volunteers hear of the move. They do hear of it, but stay with the old server, because it has the same id. They never get another
catalogue: a model that is replaced goes on answering, as confirmed, and no donor copies the new one. --control stops the old server ten seconds after the move."""
from lib import *


def test():
    old, new, user = Machine("old"), Machine("new"), Machine("user")
    invite = old.init()
    old.do("publish", generate("v1.gguf"), "--name", "m", "--no-profile")
    old.start("host", "--new-swarm")
    donors = fill(old, invite)
    user.start("serve", "--join", invite)
    first = api_chat(user, "m")["kestrel"]["version"]

    back_up(old)
    shutil.copytree(path("backup"), new.dir)
    new.do("trackers", "--add", f"{old.started['id']}@127.0.0.1:{new.port}")
    new.start("host")
    need(wait(lambda: all(d.heard("donor")["charter"]["epoch"] == 1 for d in donors), 30), "the donors did not hear of the move")
    time.sleep(10)
    if CONTROL:
        old.stop()
    second = generate("v2.gguf", 2)
    new.do("publish", second, "--name", "m", "--no-profile")
    followed = lambda: sum(d.version("donor") == new.signed()["version"] for d in donors)
    wait(lambda: followed() == 3, int(os.environ.get("WAIT", 90)))
    time.sleep(10)
    said = api_chat(user, "m").get("kestrel", {})
    newcomer = Machine("newcomer").chat("m", "--join", invite, patience="20s")
    stale = newcomer.stdout == reference(path("v1.gguf"))
    return followed() < 3 or said.get("version") == first or stale, (
        f"{followed()} of 3 donors have the new catalogue; a new conversation got {'the replaced version' if said.get('version') == first else 'the new version'} "
        f"with confirmed={said.get('confirmed')} and retired={said.get('retired')}; a newcomer with the first invite got {'the replaced version' if stale else 'no replaced version'}")


main(test)
