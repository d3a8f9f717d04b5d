"""The browser is quit during a reply, and Kestrel is restarted, as at a shutdown. With --control the tab is closed first."""
import time
from kit import Browser, Volunteer
from lib import CONTROL, Host, SetUp, generate, main, need


def scenario():
    host = Host(generate("m", 4, 16, 1, "--hot-share", "0")).host()
    volunteer = Volunteer("volunteer", host.invite).serve("--cache", "500kB", "--max-download", "6Mbit")  # About 10 tokens a second.
    browser = Browser()
    tab = browser.open(volunteer.url)
    tab.click("#settings summary")
    tab.fill("[name=max_tokens]", "1000")
    tab.send("hello")
    need(lambda: len(tab.get(".assistant")) > 600, 60, "some words")
    shown = tab.get(".assistant").strip()
    if tab.get("#send") != "Stop":
        raise SetUp("the reply has ended")
    if CONTROL:
        browser.call("Target.closeTarget", targetId=tab.target)
        time.sleep(1)
    browser.quit()
    volunteer.stop()
    tab = Browser().open(volunteer.serve().url)
    tab.click("#conversations button:first-child")
    need(lambda: tab.get(".retry"), 30, "the page to give the reply up")
    kept = tab.get(".assistant").strip()
    return not kept.startswith(shown), f"the page had shown {len(shown)} characters of the reply, and the saved conversation has {len(kept)}"


main(scenario)
