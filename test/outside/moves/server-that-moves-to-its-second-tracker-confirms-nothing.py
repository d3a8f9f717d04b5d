"""The server dies. The operator restores operator/ on the machine of the second tracker, and starts `host` there. A chat must be confirmed.
The control also removes the dead seed from the list."""

import shutil
from lib import CONTROL, main
from kit import Member, Node, Operator, ask, await_heard, need, run, serve, small, wait


def scenario():
    op = Operator(ip="127.0.1.1")
    op.publish(small("m", 1), "m")
    op.host("--new-swarm")
    donors = [Member(f"d{i}", op.invite, ip=f"127.0.{i + 3}.1").donate("50MB") for i in range(3)]
    await_heard(op, donors)
    new = Node("new", op.invite, ip="127.0.2.2")
    new.start("tracker", *new.listen)
    op.do("trackers", "--add", f"{new.id}@{new.ip}:{new.port}")
    await_heard(op, donors)
    op.kill()
    new.stop()
    new.command = new.command[:3]
    shutil.copytree(f"{op.dir}/operator", f"{new.dir}/operator")
    new.start("host", *new.listen)
    if CONTROL:
        need(lambda: len(new.catalogue("operator")["seeds"]) == 2, 60, "the new seed")
        new.do("seeds", "--remove", new.do("seeds").stdout.split()[0])
    chatter = serve(Node("chatter", new.do("invite").stdout.strip()), "--patience", "10s")
    confirmed = wait(lambda: ask(chatter).get("confirmed"), 140, 3)
    run(new, "seeds")
    run(new, "trackers")
    return not confirmed, f"a chat gets {ask(chatter)}, and /healthz has {new.problems()}"


main(scenario)
