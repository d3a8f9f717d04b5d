"""A second site is given a spare seed with `host`, during a short cut. The cut heals, and the operator runs catch-up on the server, which
has run throughout. In a later cut the operator replaces a model. A chatter at the second site must not be told that the replaced version is
confirmed. In the control there is no cut while the spare is set up."""
import shutil
import time
from lib import CONTROL, main, say
from kit import Member, Node, Operator, ask, await_heard, cut, heal, listed, need, run, serve, small


def scenario():
    op = Operator(ip="127.0.1.1")
    op.publish(small("m", 1), "m")
    op.host("--new-swarm")
    near = [Member(f"near{i}", op.invite, ip=f"127.0.1.{i + 2}").donate("50MB") for i in range(2)]
    far = [Member(f"far{i}", op.invite, ip=f"127.0.2.{i + 3}").donate("50MB") for i in range(2)]
    second = Node("second", op.invite, ip="127.0.2.1")
    second.start("tracker", *second.listen)
    op.do("trackers", "--add", f"{second.id}@{second.ip}:{second.port}")
    await_heard(op, near + far)
    second.stop()
    second.command = second.command[:3]
    shutil.copytree(f"{op.dir}/operator", f"{second.dir}/operator")
    if not CONTROL:
        cut([op], [second, Node("any")])
    second.start("host", *second.listen)
    need(lambda: len(second.catalogue("operator")["seeds"]) == 2, 90, "the second seed")
    if not CONTROL:
        heal()
    need(lambda: len(op.catalogue("tracker")["seeds"]) == 2, 90, "the server to hear of it")
    run(op, "catch-up")
    run(op, "seeds")
    chatter = serve(Node("chatter", op.invite, ip="127.0.2.9"), "--patience", "10s")
    need(lambda: ask(chatter).get("confirmed"), 150, "a confirmed reply")
    say("problems:", op.problems(), second.problems())
    cut([op, Node("command")] + near, far + [second, chatter])
    op.publish(small("next", 2), "m")
    await_heard(op, near)
    time.sleep(40)
    began = time.time()
    while time.time() - began < 40:
        say(reply := ask(chatter))
        if reply.get("confirmed") and reply["version"] != listed(op, "operator")["m"]:
            return True, f"over 40 s after the replacement, the cut-off spare confirms the replaced version: {reply}"
        time.sleep(4)
    return False, f"the replaced version stayed unconfirmed: {reply}"


main(scenario)
