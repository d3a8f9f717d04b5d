"""A donor has only an imported file, which the seed serves too. The tracker dies, and the owner runs `kestrel leave`.
--control keeps the tracker up."""
import shutil
from lib import CONTROL, ROOT, Swarm, generate, last, main, need


def scenario():
    path = generate("m", 4, 25)
    swarm = Swarm(m=path).start()
    leaver = swarm.member("importer", ip="127.9.9.1")
    leaver.do("import", "m", shutil.copy(path, f"{ROOT}/own.gguf"))
    leaver.donate("50MB")
    need(lambda: swarm.least("m") == 1, 120, "a whole copy")
    if not CONTROL:
        swarm.tracker.kill()
    left = leaver.do("leave", "--patience", "8s", check=False)
    misleads = left.returncode and "tracker" not in left.stderr.strip().splitlines()[-1]
    return misleads, f"leave exits {left.returncode}: {last(left.stderr)}"


main(scenario)
