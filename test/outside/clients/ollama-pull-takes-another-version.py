"""B9, F1: Ollama's pull is given NAME@VERSION of a replaced version. Does it fetch that version or fail, and do show and /v1/models know the name?

--control does not replace the model, and checks only the pull."""
from lib import *


def check():
    operator, member = swarm(m=model("Old."))
    node = member().serve("--no-idle-fetch")
    version = node.chat("m")[1]["kestrel"]["version"]
    if not CONTROL:
        operator.do("publish", FLEDGLING, "--name", "m")
        time.sleep(2)
    others = lambda: sum(m["local_slices"] for m in json.loads(node.do("list", "--json").stdout)["models"] if not version.endswith(m["version"]))
    before = others()
    status, answer = node.post("/api/pull", dict(model=version, stream=False))
    fetched = others() - before
    shown = [node.post("/api/show", dict(model=version))[0], node.post(f"/v1/models/{version}")[0]]
    return fetched > 0 or (not CONTROL and shown != [200, 200]), f"pull of {version} answered {status} {answer} and fetched {fetched} slices of another version; show and /v1/models answer {shown}"


main(check)
