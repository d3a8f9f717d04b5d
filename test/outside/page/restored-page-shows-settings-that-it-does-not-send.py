"""A new chat's settings are typed, and the browser is restarted with its tabs. With --control it is not restarted."""
import time
from kit import Browser, Volunteer
from lib import CONTROL, Host, generate, main


def scenario():
    host = Host(generate("m", 4, 16)).host()
    volunteer = Volunteer("volunteer", host.invite).serve()
    browser = Browser("--restore-last-session")
    tab = browser.open(volunteer.url)
    tab.click("#settings summary")
    tab.fill("[name=system]", "Answer in French.")
    tab.fill("[name=max_tokens]", "3")
    time.sleep(6)  # The browser notes a form's values after a few seconds.
    if not CONTROL:
        browser.quit()
        tab = Browser("--restore-last-session").find(volunteer.url)
    tab.send("hello")
    tab.await_reply()
    shown = {name: tab.get(f"[name={name}]", "value") for name in ("system", "max_tokens")}
    [saved] = tab.saved()
    used = {name: saved["settings"][name] for name in shown}
    return shown != used, f"the page shows {shown}, the chat used {used}, and the reply has {saved['turns'][0]['tokens']} tokens"


main(scenario)
