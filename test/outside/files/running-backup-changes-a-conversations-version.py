"""A chatter's folder is backed up while `serve` runs, and a conversation then begins. After a kill, the backup is copied over the
folder, and the model is replaced. The next turn must keep its version, or be refused. --control leaves out the restore."""
import time
from kits.chatter import member, sh, small, turn
from lib import CONTROL, ROOT, Host, SetUp, main, need


def scenario():
    host = Host(small("first", 1)).host()
    node = member("user", host)
    node.do("pull", "m", "--all")
    turn(node.start("serve"), "An earlier conversation.")
    time.sleep(1)
    sh("cp", "-a", node.dir, f"{ROOT}/backup")
    status, reply, began = turn(node, "Tell me of kestrels.")
    if status != 200:
        raise SetUp(reply)
    node.kill()
    if not CONTROL:
        sh("cp", "-a", f"{ROOT}/backup/.", node.dir)

    host.publish(small("second", 2))
    node.start("serve")
    need(lambda: turn(node, "A new conversation.")[2] not in (began, None), 30, "the new version")
    status, text, version = turn(node, "Tell me of kestrels.", reply, "Go on.")
    return status == 200 and version != began, f"a conversation that began with {began} gets status {status}, and {version or text[:160]}"


main(scenario)
