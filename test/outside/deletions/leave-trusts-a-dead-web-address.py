#!/usr/bin/env python3
"""A model is published from a web server, which then takes it down. The swarm's only copy is a donor's imported file. Its owner runs `kestrel leave`.

Control: the donor has fetched the model instead of importing it."""
import shutil
from lib import CONTROL, ROOT, Swarm, generate, last, main, need
from kits.proofs import Web


def scenario():
    path, state = generate("m", 4, 16), dict(up=True)
    Web("127.0.0.1", 8020, lambda _: path if state["up"] else (404, {}))
    swarm = Swarm()
    swarm.operator.do("publish", "http://127.0.0.1:8020/m.gguf", "--name", "m", "--no-profile", "--trust-http")
    swarm.start()
    leaver = swarm.member("leaver", ip="127.9.9.1")
    if not CONTROL:
        leaver.do("import", "m", shutil.copy(path, f"{ROOT}/own.gguf"))
    leaver.donate("50MB")
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    state["up"] = False
    left = leaver.do("leave", "--patience", "10s", check=False)
    pull = swarm.member("newcomer").do("pull", "m", "--all", "--patience", "8s", check=False)
    return pull.returncode and not left.returncode, f"leave exits {left.returncode}, and a newcomer's pull {pull.returncode}: {last(left.stderr)}"


main(scenario)
