"""`share URL` is reading a web model at 2 MB/s when its owner lowers max-download to 100 kB/s. --control lowers it beforehand."""
import time
from kits.chatter import Web
from lib import CONTROL, Node, generate, last, main, need


def scenario():
    web, owner = Web(generate("m", 4, 40, 1, "--slice", "500kB")), Node("owner")
    owner.do("config", "max-download", "100kB/s" if CONTROL else "2MB/s")
    owner.spawn("share", web.url, *owner.listen)
    need(lambda: web.sent > 200_000, 30, "the reading to begin")
    words = last(owner.do("config", "max-download", "100kB/s").stderr)
    time.sleep(5)
    before = web.sent
    if before > 40e6:
        return True, f"it had read {before / 1e6:.0f} MB within seconds, past both caps"
    time.sleep(10)
    megabytes = (web.sent - before) / 1e6
    return megabytes > 12, f"in ten seconds under a cap of 100 kB/s it read {megabytes:.0f} MB; config had said: {words}"


main(scenario)
