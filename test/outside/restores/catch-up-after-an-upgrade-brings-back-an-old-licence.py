#!/usr/bin/env python3
"""With 82c33128, the operator sets a licence, makes a backup, and corrects the licence. The server is lost, and the new machine gets the newest program.
The model's file has another path there, so it is published again before `host`. After `catch-up`, the model must have the corrected licence.

Control: the program under test is used throughout."""
import shutil
from lib import CONTROL, Host, Node, ROOT, main, say
from kits.signing import await_behind, backup, begun_with, small, using


def scenario():
    model = small("v1", 1)
    op = begun_with(None if CONTROL else "82c33128", lambda: Host(model)).host("--new-swarm")
    donor = using(Node("donor", op.invite), None if CONTROL else "82c33128").donate("50MB")
    op.do("describe", "m", "--license", "MIT")
    saved = backup(op, f"{ROOT}/backup")
    op.do("describe", "m", "--license", "CC-BY-NC-4.0")
    op.await_heard([donor])
    op.kill()
    donor.stop()
    using(donor, None).donate("50MB")
    using(op, None).restore(saved)
    op.publish(shutil.move(model, f"{ROOT}/moved.gguf"))
    op.do("trackers", "--add", f"{op.id}@localhost:{op.port}")
    op.host()
    await_behind(op)
    say(op.do("catch-up").stdout)
    op.await_heard([donor])
    licence = donor.catalogue("donor")["models"][0].get("license")
    return licence != "CC-BY-NC-4.0", f"after catch-up, the swarm gives the licence as {licence}"


main(scenario)
