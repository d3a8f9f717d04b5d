"""The operator backs up a folder with a staged version, and releases that while the seed is down. The folder is then restored, and
catches up. The release must take effect, or catch-up must name the model. In the control the seed is up for the release.

With --publish the backup is older, and the change is a plain `publish`."""
import shutil
import sys
import time
from lib import CONTROL, ROOT, Swarm, generate, main, need


def scenario():
    swarm, staged = Swarm(hawk=generate("old", 2, 8)).start(), "--publish" not in sys.argv
    operator, folder = swarm.operator, f"{swarm.operator.dir}/operator"
    change = ["publish", generate("new", 2, 8, 2), "--name", "hawk", "--no-profile"]

    def listed(role):
        return operator.catalogue(role)["models"][0]["manifest"][:12]

    need(lambda: operator.catalogue("tracker"), 30, "the tracker's catalogue")
    if staged:
        operator.do(*change, "--staged")
        need(lambda: operator.catalogue("tracker").get("staged"), 30, "the tracker to hear of the staged version")
        change = ["release", "hawk"]
    shutil.copytree(folder, f"{ROOT}/backup")
    if not CONTROL:
        swarm.seed.stop()
    operator.do(*change)
    wanted = listed("operator")
    if not staged:
        operator.do("ban", "198.18.9.9")  # Any change that goes to the trackers at once.
    need(lambda: wanted == listed("tracker") or wanted in str(operator.catalogue("tracker").get("held_back")), 30, "the tracker to hear of the change")
    swarm.seed.stop()

    shutil.rmtree(folder)
    shutil.copytree(f"{ROOT}/backup", folder)
    done = operator.do("catch-up")
    said = " ".join((done.stdout + done.stderr).split())
    swarm.start_seed()
    time.sleep(5)
    now = listed("tracker")
    return now != wanted and "hawk" not in said, f"the operator chose {wanted}, and the swarm lists {now}; catch-up said: {said}"


main(scenario)
