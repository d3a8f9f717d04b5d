"""A conversation begins while a chatter's folder is being backed up: after the record of replies has been copied, and before the rest.
The chatter is stopped, the backup is copied over the folder, and the model is replaced. The next turn must keep its version, or be refused.
--control finishes the backup before the conversation."""
import glob
import os
from kits.chatter import member, sh, small, turn
from lib import CONTROL, ROOT, Host, SetUp, main, need


def scenario():
    host = Host(small("first", 1)).host()
    node = member("user", host)
    node.do("pull", "m", "--all")
    turn(node.start("serve"), "An earlier conversation.")
    backup = f"{ROOT}/backup"
    os.mkdir(backup)
    sh("sh", "-c", f"tar -C {node.dir} {'' if CONTROL else '--exclude=continuity'} -c . | tar -C {backup} -x")
    status, reply, began = turn(node, "Tell me of kestrels.")
    if status != 200:
        raise SetUp(reply)
    for rest in [] if CONTROL else glob.glob(f"{node.dir}/**/continuity", recursive=True):
        sh("cp", "-a", rest, rest.replace(node.dir, backup))
    node.stop()
    sh("cp", "-a", f"{backup}/.", node.dir)

    host.publish(small("second", 2))
    node.start("serve")
    need(lambda: turn(node, "A new conversation.")[2] not in (began, None), 30, "the new version")
    status, text, version = turn(node, "Tell me of kestrels.", reply, "Go on.")
    return status == 200 and version != began, f"a conversation that began with {began} gets status {status}, and {version or text[:160]}"


main(scenario)
