"""A machine has all of a replaced version and a little of the new one, and is backed up. A conversation that begins offline gets the
replaced version. After a restore, its next turn must keep that version, or be refused. --control leaves out the restore."""
import shutil
from kits.chatter import member, sh, turn
from lib import CONTROL, ROOT, Host, SetUp, generate, main, need

QUIET = ["--no-idle-fetch", "--no-fill", "--no-draft"]


def scenario():
    host = Host(generate("first", 6, 64, 1, "--hot-share", "0")).host()
    node = member("user", host)
    node.do("pull", "m", "--all")
    first = turn(node.start("serve"), "An earlier conversation.")[2]
    node.stop()
    before = node.chat("m", *QUIET, tokens=1).stdout
    host.publish(generate("second", 6, 64, 2, "--hot-share", "0"))
    need(lambda: node.chat("m", *QUIET, tokens=1).stdout not in (before, ""), 30, "the new version")
    sh("cp", "-a", node.dir, f"{ROOT}/backup")

    _, reply, began = turn(node.start("serve", "--offline"), "Tell me of kestrels.")
    if began != first:
        raise SetUp(f"the offline turn came from {began}: {reply}")
    node.stop()
    if not CONTROL:
        shutil.rmtree(node.dir)
        sh("cp", "-a", f"{ROOT}/backup", node.dir)

    status, text, version = turn(node.start("serve"), "Tell me of kestrels.", reply, "Go on.")
    return status == 200 and version != began, f"a conversation that began with {began} gets status {status}, and {version or text[:160]}"


main(scenario)
