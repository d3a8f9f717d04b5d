#!/usr/bin/env python3
"""`leave` waits for ever while a new donor that has failed its audit is online. --control gives that donor a sound disk."""
from lib import *


def spoil(donor):
    while True:
        for name in donor.slices():
            try:
                with open(f"{donor.dir}/donor/slices/{name}", "r+b") as f:
                    f.write(b"rotten")
            except OSError:
                pass
        time.sleep(0.001)


def scenario():
    swarm = Swarm(m=generate("m", 4, 32)).start()
    leaver = swarm.member("leaver").donate("100MB")
    need(lambda: swarm.least("m") == 1, 90, "the donor's copies to count")
    newcomer = swarm.member("newcomer")
    if not CONTROL:
        threading.Thread(target=spoil, args=[newcomer], daemon=True).start()
    newcomer.donate("100MB")
    need(lambda: swarm.least("m") == 2 if CONTROL else swarm.status()["suspects"], 60, "the new donor's audit")
    seconds = int(os.environ.get("WAIT", 90))
    leave = leaver.spawn("leave", "--patience", "10s")
    hangs = not wait(lambda: leave.poll() is not None, seconds)
    return hangs, (f"with --patience 10s, leave is still waiting after {seconds} s" if hangs else f"leave exited {leave.returncode}") + f"; {len(leaver.slices())} slices are left, and the tracker has {swarm.status().get('orders')} orders out"


main(scenario)
