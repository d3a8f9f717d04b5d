"""A tab of ed313c81 stays open through an upgrade. A new tab saves a shared text. The old tab shows that as another branch, and the user
chats on there. After the reload that it asks for, the message must still be there. In the control the old tab is reloaded first."""
import json
import os
import lib
from lib import CONTROL, Host, generate, main, say
from pagekit import Volunteer, archive, browser, export, import_file, reload, texts


def scenario():
    new, lib.KESTREL = lib.KESTREL, os.environ["KESTREL_ED313C81"]
    host = Host(generate("m", 2, 8)).host()
    volunteer = Volunteer("volunteer", host.invite).serve()
    chromium = browser("a")
    old = chromium.open(volunteer.url)
    for node in (volunteer, host):
        node.stop()
        node.command[0] = new
    host.host()
    tab = chromium.open(volunteer.serve().url)
    say(import_file(tab, archive("large", [dict(prompt="large", files=[dict(name="a.txt", text="x" * 1_100_000)])])))
    say(import_file(tab, archive("small", [dict(prompt="small", files=[dict(name="b.txt", text="notes " * 200)])])))
    old.ready()
    if CONTROL:
        reload(old)
    old.click("#conversations li:first-child button:first-child")
    if not CONTROL:
        old.click("[aria-label='Later branch']")
    say("shown:", texts(old, "#messages .user"))
    old.click("#settings summary")
    old.fill("[name=max_tokens]", "8")
    old.send("a message worth keeping")
    old.await_reply()
    say("errors:", texts(old, "#messages .error"), "replies:", texts(old, "#messages .assistant"))
    reload(old)
    kept = "a message worth keeping" in json.dumps(json.load(open(export(old))))
    return not kept, f"after a reload, the message that was sent is {'in' if kept else 'in no conversation and not in'} the export"


main(scenario)
