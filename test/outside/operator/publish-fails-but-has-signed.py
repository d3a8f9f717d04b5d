#!/usr/bin/env python3
"""If the sync of the operator's folder fails, `publish` exits 1, but the swarm already has the new model. --control fails the sync of models/ instead."""
from lib import *


def scenario():
    if not shutil.which("strace"):
        raise SetUp("this script needs strace")
    old, new = generate("old", 2, 8), generate("new", 2, 8, 2)
    swarm = Swarm(m=old).start()
    folder = f"{swarm.operator.dir}/operator" + "/models" * CONTROL
    done = subprocess.run(["strace", "-f", "-o", f"{ROOT}/strace.log", "-P", folder, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO",
                           *swarm.operator.command, "publish", new, "--name", "m", "--no-profile"], capture_output=True, text=True, env=ENV)
    time.sleep(2)
    replaced = chat(swarm.member("chatter"), "m").stdout == reference(new)
    admitted = re.search("signed|in effect|published", done.stderr)
    return done.returncode and replaced and not admitted, f"publish exited {done.returncode} with {last(done.stderr)!r}, and a chat gets the {'new' if replaced else 'old'} model"


main(scenario)
