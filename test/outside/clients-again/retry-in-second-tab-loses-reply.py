"""F10, A13: a reply that ends well in one tab is thrown away, because a second tab offered Retry for it, and that Retry was stopped.

--control presses Retry and Stop only after the first tab's reply has ended."""
from lib import *


def check():
    _, member = swarm(m=FLEDGLING)
    node, browser = member().serve("--max-download", "2Mbit", "--no-idle-fetch"), Browser()
    a, b = Tab(browser, node.url), Tab(browser, node.url)
    a.send("Who made the sea?")
    until(lambda: b.js("document.querySelectorAll('#conversations li').length"), 10, "the list in tab B")
    b.click("#conversations li button")
    if CONTROL:
        a.finish()
        time.sleep(1)
    assert CONTROL or a.replying()
    b.js("document.querySelector('.retry')?.click(); if (document.querySelector('#send').textContent === 'Stop') document.querySelector('#send').click()")
    shown = ""
    while a.replying():
        shown = a.turns()[0][1] or shown
        time.sleep(0.02)
    time.sleep(1)
    c = Tab(browser, node.url)
    c.click("#conversations li button")
    return not c.turns()[0][1], f"tab A showed {shown[:60]!r} as it came; it now has {a.turns()}, and a new tab finds {c.turns()}"


main(check)
