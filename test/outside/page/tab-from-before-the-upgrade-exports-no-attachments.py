"""Kestrel is upgraded from ed313c81 while a tab stays open. The user attaches a file in a new tab, and later presses Export in the old one.
The file must import whole in another browser. In the control the old tab is reloaded first."""
import json
import os
import lib
from lib import CONTROL, Host, generate, main, need, say
from pagekit import Volunteer, browser, choose, export, import_file, reload, texts, written

NOTES = "some notes " * 100


def scenario():
    new, lib.KESTREL = lib.KESTREL, os.environ["KESTREL_ED313C81"]
    host = Host(generate("m", 2, 8)).host()
    volunteer = Volunteer("volunteer", host.invite).serve()
    first = browser("a")
    old = first.open(volunteer.url)
    for node in (volunteer, host):
        node.stop()
        node.command[0] = new
    host.host()
    tab = first.open(volunteer.serve().url)
    tab.click("#settings summary")
    tab.fill("[name=max_tokens]", "8")
    choose(tab, "#attach-files", written("notes.txt", NOTES))
    need(lambda: tab.get("#attached li"), 10, "the attachment")
    tab.send("hello")
    tab.await_reply()
    old.ready()
    if CONTROL:
        reload(old)
    old.click("#conversations button:first-child")
    old.send("and then?")
    old.await_reply()
    say("errors in the old tab:", texts(old, "#messages .error"))
    path = export(old)
    attachment = json.load(open(path))["conversations"][0]["turns"][0]["files"][0]["text"]
    said = import_file(browser("b").open(volunteer.url), path)
    return attachment != NOTES, f"the export has {str(attachment)[:40]!r} for the attachment, and Import says: {said}"


main(scenario)
