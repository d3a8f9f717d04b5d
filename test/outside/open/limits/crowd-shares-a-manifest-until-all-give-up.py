"""A hundred dialable chatters open a new model of 15,000 slices at a `host` on 1 Mbit/s. In the control the model has 64 slices."""
import time
from kit import CONTROL, Operator, background, generate, main, reference, shape, wait

CROWD, WATCH_S = 100, 150


def scenario():
    file = generate("m", *((1, 64) if CONTROL else (60, 250)), 1, "--slice", "2kB", "--dense", "20kB", "--top-k", "1")
    operator = Operator().publish(file)
    right = reference(file, "hello", 2)
    shape(operator.machine, down="100mbit", up="1mbit")
    operator.start("host")
    crowd = [operator.member(f"chatter{i}", GOMAXPROCS=2) for i in range(CROWD)]
    for member in crowd:
        shape(member.machine, down="100mbit", up="20mbit")
    began, chats = time.time(), []
    for member in crowd:
        chats.append(background(lambda m=member: m.attempt("run", "m", "hello", "--max-tokens", "2", timeout=WATCH_S)))
        time.sleep(5 / CROWD)
    wait(lambda: all(c.done() for c in chats) or sum(c.done() and bool(c.result()[0]) for c in chats) >= CROWD / 2, WATCH_S + 10)
    ended = [chat.result() for chat in chats if chat.done()]
    failed = [error for status, out, error, _ in ended if status or (status == 0 and out != right)]
    begun = sum(bool(member.cached()) for member in crowd)
    words = (f"after {time.time() - began:.0f} s, {len(failed)} of {CROWD} chats had failed, {sum(status == 0 for status, *_ in ended)} were answered "
             f"and {begun} had any slice; the host sent {operator.machine.bytes()[1] / 1e6:.0f} MB")
    return failed or not begun, words + "".join(f"; {error}" for error in failed[:1])


main(scenario)
