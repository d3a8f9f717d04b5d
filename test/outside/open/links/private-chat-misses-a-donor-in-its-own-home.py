"""The tracker and the seed are dead, and the only holder is a donor behind the chatter's own router. A dialable donor stands in.
The control leaves the tracker alive."""
import time
from lib import CONTROL, main
from kit import Machine, Operator, Router, generate, need


def scenario():
    file = generate("m", 2, 8)
    operator = Operator().publish(file).publish(generate("other", 1, 4, 2), name="other").run()
    router = Router()
    holder = operator.member("holder", Machine(router), KESTREL_NO_LAN="false").donate("1GB")
    operator.member("stand-in").donate("1GB", "--only", "other", "--no-relay")
    need(lambda: len(holder.slices()) >= 22, 60, "the holder's copies")
    user = operator.member("user", Machine(router), KESTREL_NO_LAN="false")
    time.sleep(5)
    user.do("pull", "--all", "other")  # It now remembers both donors.
    operator.seed.kill()
    if not CONTROL:
        operator.tracker.kill()
    time.sleep(25)
    right, words = user.ask(file, "--private")
    return not right, f"the private chat: {words}"


main(scenario)
