"""Starts the tracker of idle-tracker.go.txt. It lies while the file ROOT/lies exists."""
from lib import *
import lib


def start_liar(swarm):
    source, program = os.path.abspath(os.environ.get("KESTREL_SRC", ".")), f"{ROOT}/liar"
    with open(program + ".json", "w") as f:
        json.dump({"Replace": {f"{source}/test/idle-tracker/main.go": os.path.join(os.path.dirname(os.path.abspath(__file__)), "idle-tracker.go.txt")}}, f)
    subprocess.run(["go", "build", "-C", source, "-overlay", program + ".json", "-o", program, "./test/idle-tracker"], check=True)
    node = swarm.member("second-tracker")
    node.start("tracker", "--new-swarm", *node.listen).stop()
    swarm.operator.do("trackers", "--add", f"{node.id}@127.0.0.1:{node.port}")
    env = dict(ENV, KESTREL_DATA=node.dir, KESTREL_JOIN=swarm.invite, KESTREL_LISTEN=node.listen[1], LIES=f"{ROOT}/lies")
    node.process = subprocess.Popen([program], env=env, stdin=subprocess.DEVNULL)
    lib._children.append(node.process)
    return node


def repair_under(lie, model, seconds):
    """Three donors have a model, and follow the liar. It begins to lie, one donor dies, and a fourth has room.
    Returns how long the repair took, or None, and how many of how many slices still lacked a third copy."""
    swarm = Swarm(m=model).start()
    start_liar(swarm)
    # The honest tracker is listed again, so that it comes second.
    swarm.operator.do("trackers", "--remove", swarm.tracker.id)
    swarm.operator.do("trackers", "--add", f"{swarm.tracker.id}@127.0.0.1:{swarm.tracker.port}")
    swarm.invite = swarm.operator.do("invite").stdout.strip()
    donors = [swarm.member(f"d{i}", ip=f"127.9.{i + 1}.1").donate("200MB") for i in range(3)]
    need(lambda: swarm.least("m") >= 3, 90, "three copies")
    names, heir = donors[0].slices(), swarm.member("heir", ip="127.9.4.1")
    heir.do("config", "disk", "300kB")
    heir.donate(None)
    need(lambda: swarm.status()["donors"] == 4, 60, "the fourth donor's trial")
    time.sleep(5)
    if lie:
        with open(f"{ROOT}/lies", "w") as f:
            f.write(lie)
    donors.pop().kill()
    heir.do("config", "disk", "200MB")
    began = time.time()
    repaired = wait(lambda: names <= heir.slices(), seconds)
    return repaired and time.time() - began, len(names - heir.slices()), len(names)
