"""The seed and 36 chatters are behind symmetric NATs, and the tracker's uplink is 4 Mbit/s. In the control the chats are private."""
import time
from kit import CONTROL, KESTREL, Operator, SYMMETRIC, answered, arrive, errors, generate, home, main, reference, shape, wait

CROWD, WATCH_S = 36, 165


def scenario():
    file = generate("m", 2, 4, 1, "--slice", "1MB", "--dense", "2MB", "--hot-share", "0")
    operator = Operator().publish(file)
    right = reference(file, "hello", 4)
    shape(operator.machine, down="100mbit", up="4mbit")
    operator.tracker.start("tracker", "--new-swarm")
    seed = operator.seed
    seed.machine = home(SYMMETRIC)
    seed.command = seed.machine.prefix() + [KESTREL, "--data", operator.dir]
    shape(seed.machine, down="100mbit", up="50mbit")
    seed.start("seed")
    crowd = [operator.member(f"chatter{i}", home(SYMMETRIC), GOMAXPROCS=2) for i in range(CROWD)]
    for member in crowd:
        shape(member.machine, down="100mbit", up="20mbit")
    began = time.time()
    chats = arrive(crowd, 5, WATCH_S, "run", "m", "hello", "--max-tokens", "4", *["--private"] * CONTROL)
    wait(lambda: all(chat.done() for chat in chats) or len(errors(chats)) >= 3, WATCH_S + 10)
    failed, slices = errors(chats), sum(len(member.cached()) for member in crowd)
    words = (f"after {time.time() - began:.0f} s, {len(failed)} of {CROWD} chats had failed, and all together had {slices} whole slices of 1 MB; "
             f"the tracker had sent {operator.machine.bytes()[1] / 1e6:.0f} MB and the seed {seed.machine.bytes()[1] / 1e6:.0f}")
    return failed or set(answered(chats)) - {right} or not slices, words + "".join(f"; {error}" for error in failed[:1])


main(scenario)
