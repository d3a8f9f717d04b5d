"""Starts the tracker of evicting-tracker.go.txt. It lies while the file ROOT/lies exists."""
from lib import *
import lib


def start_liar(swarm):
    source, program = os.path.abspath(os.environ.get("KESTREL_SRC", ".")), f"{ROOT}/liar"
    with open(program + ".json", "w") as f:
        json.dump({"Replace": {f"{source}/test/evicting-tracker/main.go": os.path.join(os.path.dirname(os.path.abspath(__file__)), "evicting-tracker.go.txt")}}, f)
    subprocess.run(["go", "build", "-C", source, "-overlay", program + ".json", "-o", program, "./test/evicting-tracker"], check=True)
    node = swarm.member("second-tracker")
    node.start("tracker", "--new-swarm", *node.listen).stop()
    swarm.operator.do("trackers", "--add", f"{node.id}@127.0.0.1:{node.port}")
    env = dict(ENV, KESTREL_DATA=node.dir, KESTREL_JOIN=swarm.invite, KESTREL_LISTEN=node.listen[1], LIES=f"{ROOT}/lies")
    node.process = subprocess.Popen([program], env=env, stdin=subprocess.DEVNULL)
    lib._children.append(node.process)
    return node
