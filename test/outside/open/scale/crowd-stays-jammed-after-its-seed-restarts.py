"""120 people, most of them behind NAT, open a model at an operator on 8 Mbit/s, whose seed is killed and is back 20 s later. In the control it stays up."""
import time
from kit import CONTROL, Machine, Operator, SYMMETRIC, answered, arrive, errors, generate, home, main, reference, shape, wait

CROWD, OUTAGE_S, WATCH_S = 120, 20, 150


def scenario():
    file = generate("m", 2, 4, 1, "--slice", "1MB", "--dense", "6MB", "--hot-share", "0")
    operator = Operator().publish(file)
    right = reference(file, "hello", 4)
    shape(operator.machine, down="100mbit", up="8mbit", buffer="100ms")
    operator.tracker.start("tracker", "--new-swarm")
    operator.seed.start("seed")
    crowd = []
    for i in range(CROWD):
        machine = Machine() if i % 10 == 0 else home("masquerade" if i % 10 < 7 else SYMMETRIC)
        shape(machine, down="100mbit", up="20mbit")
        crowd.append(operator.member(f"chatter{i}", machine, GOMAXPROCS=2))
    began = time.time()
    chats = arrive(crowd, 5, WATCH_S, "run", "m", "hello", "--max-tokens", "4")
    time.sleep(2)
    if not CONTROL:
        operator.seed.kill()
        time.sleep(OUTAGE_S)
        operator.seed.start("seed")
    wait(lambda: all(chat.done() for chat in chats), WATCH_S + 10)
    failed, replies = errors(chats), answered(chats)
    words = (f"after {time.time() - began:.0f} s, {len(replies)} of {CROWD} chats were answered and {len(failed)} had failed; the operator had sent "
             f"{operator.machine.bytes()[1] / 1e6:.0f} MB, and relayed {operator.tracker.metric('kestrel_relayed_bytes_total') / 1e6:.0f}")
    return failed or set(replies) - {right} or len(replies) < CROWD / 2, words + "".join(f"; {error}" for error in failed[:1])


main(scenario)
