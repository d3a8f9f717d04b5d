"""A volunteer serves two imported models, and another program writes a newer download over one of the files. `serve` restarts, and the seed goes away.
The other file is sound, so a chat with that model must still work."""
import shutil
from lib import CONTROL, ROOT, Swarm, generate, last, main, say, wait


def scenario():
    a, b, newer = generate("a", 8, 100, 1), generate("b", 2, 8, 2), generate("newer", 8, 100, 3)
    swarm = Swarm(a=a, b=b).start()
    owner = swarm.member("owner")
    for name, path in dict(a=a, b=b).items():
        owner.do("import", name, shutil.copy(path, f"{ROOT}/own-{name}.gguf"))
    owner.start("serve", *owner.listen)
    if not CONTROL:
        shutil.copy(newer, f"{ROOT}/own-a.gguf")
    owner.stop()
    owner.start("serve", *owner.listen)
    say("suspects:", wait(lambda: swarm.status()["suspects"], 10))
    say(owner.do("list").stdout)
    swarm.seed.kill()
    done = swarm.member("c").chat("b")
    return done.returncode, f"a chat with the sound model exited with {done.returncode}: {last(done.stderr)}; suspects: {swarm.status()['suspects']}"


main(scenario)
