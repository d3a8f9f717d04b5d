"""Twenty people on lines of 4 Mbit/s down and 256 kbit/s up open a new model at a fast seed. In the control they upload nothing."""
import time
from kit import CONTROL, Machine, Operator, Router, background, generate, main, reference, shape, wait

CROWD, WATCH_S = 20, 165


def scenario():
    file = generate("m", 2, 16, 1, "--slice", "1MB", "--dense", "4MB", "--hot-share", "0")
    operator = Operator().publish(file)
    shape(operator.machine, down="100mbit", up="100mbit", buffer="100ms")
    operator.start("host")
    crowd = []
    for i in range(CROWD):
        router = Router()
        shape(router, down="4mbit", up="256kbit", buffer="500ms")
        crowd.append(operator.member(f"chatter{i}", Machine(router), GOMAXPROCS=2))
    prompts = [" ".join(f"w{i}x{j}" for j in range(20)) for i in range(CROWD)]
    right = [reference(file, prompt, 15) for prompt in prompts]
    began, chats = time.time(), []
    for member, prompt in zip(crowd, prompts, strict=False):
        chats.append(background(lambda m=member, p=prompt: m.attempt("run", "m", p, "--max-tokens", "15", *["--private"] * CONTROL, timeout=WATCH_S)))
        time.sleep(5 / CROWD)
    wait(lambda: all(c.done() for c in chats) or sum(c.done() and bool(c.result()[0]) for c in chats) >= 4, WATCH_S + 10)
    ended = [(chat.result(), reply) for chat, reply in zip(chats, right, strict=False) if chat.done()]
    failed = [error for (status, out, error, _), reply in ended if status or (status == 0 and out != reply)]
    answered = [took for (status, _, _, took), _ in ended if status == 0]
    seed_mbit = operator.machine.bytes()[1] * 8e-6 / (time.time() - began)
    words = (f"after {time.time() - began:.0f} s, {len(failed)} of {CROWD} chats had failed and {len(answered)} were answered; "
             f"the seed sent {seed_mbit:.0f} of its 100 Mbit/s")
    # A line needs 52 s for a chat's 26 MB.
    return failed or len(answered) < CROWD / 2, words + "".join(f"; {error}" for error in failed[:1])


main(scenario)
