"""F10, H4: each new tab of the chat page holds a connection for every reply that other tabs wait for, so the browser's six are soon used up, and the page no longer loads.

Three tabs are opened in turn, and each sends a message and waits for weights. Then a fourth is opened. --control lets only the first tab send."""
from lib import *


def check():
    _, member = swarm(m=FLEDGLING)
    node, browser = member().serve("--max-download", "100kbit", "--no-idle-fetch"), Browser()
    waiting = []
    for n in range(3):
        tab = Tab(browser, node.url)
        if n == 0 or not CONTROL:
            tab.send(f"Question {n}")
            waiting.append(tab)
        time.sleep(1)
    try:
        Tab(browser, node.url)
        loaded = True
    except AssertionError:
        loaded = False
    assert all(tab.replying() for tab in waiting) and node.post("/v1/models")[0] == 200
    return not loaded, f"with {len(waiting)} tabs waiting for replies, a fourth {'loads' if loaded else 'is not ready after 30 s, though serve answers other clients at once'}"


main(check)
