#!/usr/bin/env python3
"""Once a model is withdrawn, a version that the operator had replaced answers to its bare name, with a tracker in reach.

Promise (B8): a replaced version answers to its bare name only when no tracker can be reached.
Cause: choose (internal/node/chatter/version.go) takes a version for replaced only while the name is listed. When the last version lacks
a slice, Chat tries the next older one, so new conversations get one version or the other, depending on the prompt.
--control leaves the model listed."""
import time
from lib import *


def scenario():
    bad, good = generate("bad", 4, 30, 1, "--hot-share", "0.2"), generate("good", 4, 30, 2, "--hot-share", "0.2")
    swarm = Swarm(m=bad).start()
    user = swarm.member("user")
    run = lambda prompt, *flags: user.do("run", *(flags or ["m"]), prompt, "--max-tokens", "4", *["--no-fill"] * (not flags), check=False)
    user.do("pull", "m", "--all")
    swarm.publish("m", good)
    time.sleep(2)
    if run("hello").stdout != run("hello", "--file", good).stdout:
        raise SetUp("the new version did not answer")
    if not CONTROL:
        swarm.operator.do("withdraw", "m")
    time.sleep(2)
    prompt = "quite another question, with many more words in it than the first"
    got = run(prompt)
    say(got.returncode, got.stdout.strip(), "|", got.stderr.strip())
    old = got.returncode == 0 and got.stdout == run(prompt, "--file", bad).stdout
    return old, "the replaced version answered, with the tracker up" if old else "the replaced version did not answer"


main(scenario)
