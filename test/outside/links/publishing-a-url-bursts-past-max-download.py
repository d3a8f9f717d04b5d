"""`publish URL` runs under `max-download 1Mbit`, and the machine's line is measured. --control pulls from that web server instead."""
import time
from lib import CONTROL, SetUp, generate, main
from kits.links import Operator, Web


def scenario():
    web = Web(generate("m", 4, 8, 1, "--slice", "2MB"))
    url, user = f"http://{web.machine.address}/m.gguf", Operator()
    if CONTROL:
        operator, user = user.publish(url).run(), user.member("chatter")
        user.do("show", "m")
        operator.seed.kill()
    user.do("config", "max-download", "1Mbit")
    process = user.spawn(*["pull", "--all", "m"] if CONTROL else ["publish", url, "--name", "m", "--no-profile", "--trust-http"])
    samples = []
    for _ in range(30):
        samples.append((time.time(), user.machine.bytes()[0]))
        time.sleep(1)
    peak = max((b - a) * 8e-6 / (end - start) for (start, a), (end, b) in zip(samples, samples[10:], strict=False))
    if process.poll() is not None or peak < 0.5:
        raise SetUp(user.log()[-300:])
    return peak > 2, f"under a cap of 1 Mbit/s, the machine received {peak:.1f} Mbit/s for ten seconds"


main(scenario)
