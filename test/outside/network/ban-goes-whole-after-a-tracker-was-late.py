#!/usr/bin/env python3
"""G8: a ban reaches every node that is in touch with a tracker within seconds.

The catalogue is long. The second tracker, which may send 500 kbit/s, is frozen for a few seconds while one change is announced.
It catches up. Later the first tracker dies, and the operator bans a network. With --control the second is never frozen."""
from oplib import *

NETWORK = "198.51.100.0/24"


def test():
    op, second = Machine("op"), Machine("second")
    invite = op.init()
    op.do("publish", generate("m.gguf"), "--name", "m", "--no-profile")
    op.do("ban", *[os.urandom(32).hex() for _ in range(1000)])
    op.start("host", "--new-swarm")
    second.start("tracker", "--join", invite)
    op.do("trackers", "--add", f"{second.started['id']}@127.0.0.1:{second.port}")
    invite = op.do("invite")
    donors = [Machine(f"d{i}").start("donate", "--disk", "1MB", "--join", invite) for i in range(15)]
    time.sleep(8)
    if not CONTROL:
        second.process.send_signal(signal.SIGSTOP)
    change = op.spawn("invite", "friend")
    time.sleep(6)
    second.process.send_signal(signal.SIGCONT)
    change.wait(60)
    need(wait(lambda: second.version("tracker") == op.signed()["version"], 30), "the second tracker did not catch up")
    for donor in donors:
        await_heard(op, donor)
    second.do("config", "max-upload", "500kbit")
    time.sleep(15)
    op.stop(signal.SIGKILL)
    op.do("ban", NETWORK)
    began = time.time()
    unaware = lambda: sum(NETWORK not in json.dumps(donor.heard("donor")) for donor in donors)
    wait(lambda: not unaware(), 10)
    late = unaware()
    wait(lambda: not unaware(), 300)
    return late, f"{late} of {len(donors)} donors lacked the ban 10 s after the command had ended; the last had it after {time.time() - began:.0f} s"


main(test)
