# ruff: noqa: B023
# Each function that is made in a loop is called before the loop goes on.
"""In a conversation, a last word is typed and taken back with Ctrl-W. The words before it must be sent. --control has only ASCII."""
import json
import time
from kits.apis import Terminal
from lib import CONTROL, KESTREL, ROOT, generate, main, need

CASES = [("Delete it? No", "tomorrow")] if CONTROL else [("Переведи 1000000", "рублей"), ("Budget 2500", "dépensés"), ("Order 1000", "日本語")]


def scenario():
    terminal = Terminal([KESTREL, "--data", f"{ROOT}/alone", "run", "--file", generate("m", 2, 8), "--max-tokens", "2"])
    terminal.read(">>> ")
    def history():
        return [json.loads(line)["block"] for line in open(f"{ROOT}/alone/history")]
    for n, (kept, word) in enumerate(CASES):
        for keys in f"{kept} {word}", "\x17", "\r":
            terminal.type(keys)
            time.sleep(0.3)
        terminal.read(">>> ")
        need(lambda: len(history()) > n, 10, "the message to be sent")
    wanted = [kept for kept, _ in CASES]
    return history() != wanted, f"{wanted} were sent as {history()}"


main(scenario)
