"""Alt-Left is sent as Esc and then Left, as some terminals do. It must move back by a word. --control sends xterm's form of that key."""
import json
import os
import time
from kits.apis import Terminal
from lib import CONTROL, KESTREL, ROOT, generate, main, need


def scenario():
    terminal = Terminal([KESTREL, "--data", f"{ROOT}/alone", "run", "--file", generate("m", 2, 8), "--max-tokens", "2"])
    terminal.read(">>> ")
    for keys in "Do delete", "\x1b[1;3D" if CONTROL else "\x1b\x1b[D", "not ", "\r":
        terminal.type(keys)
        time.sleep(0.3)
    path = f"{ROOT}/alone/history"
    sent = json.loads(need(lambda: os.path.exists(path) and open(path).readline(), 10, "the message to be sent"))["block"]
    return sent != "Do not delete", f"the message is {sent!r}"


main(scenario)
