"""A tab of ed313c81 stays open through an upgrade, asleep in the background. In a new tab the browser's storage is nearly full, and a message with two
files does not fit. The user deletes another conversation, and the warning goes. The old tab wakes.
After a reload both files must be there. In the control the old tab is reloaded first."""
import json
import os
import time
import lib
from lib import CONTROL, Host, generate, main, need, say
from pagekit import Volunteer, agree, browser, import_file, reload, written

QUOTA = 5 << 20
FILES = {"a.txt": "alpha " * 400, "b.txt": "bravo " * 400}


def conversation(name, text, **more):
    turn = dict(id=name, prompt="earlier chat", content="reply", reasoning="", files=[dict(name="big.txt", text=text)])
    return dict(id=name, model="m", settings=dict(max_tokens="8"), turns=[turn], **more)


def imports(tab, *conversations):
    say(import_file(tab, written("chats.json", json.dumps(dict(format="kestrel-conversations-1", conversations=conversations)))))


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
    if CONTROL:
        reload(old)
        tab.ready()
    # Earlier chats leave room for 4,000 characters. The newest has two branches.
    used = "Object.entries(localStorage).flat().join('').length"
    imports(tab, conversation("branch", "y" * 1_500_000, family="root", branchedAt=1), conversation("root", "y" * 1_500_000))
    imports(tab, conversation("filler", "z" * (QUOTA - tab.read(used) - 4700)) | dict(turns=[
        dict(id="f", prompt="filler", content="reply", reasoning="", files=[dict(name="big.txt", text="z" * (QUOTA - tab.read(used) - 4700))])]))
    say("room:", QUOTA - tab.read(used))
    tab.click("#settings summary")
    tab.fill("[name=max_tokens]", "8")
    picker = tab.call("Runtime.evaluate", expression="document.querySelector('#attach-files')")["result"]["objectId"]
    tab.call("DOM.setFileInputFiles", objectId=picker, files=[written(*file) for file in FILES.items()])
    need(lambda: tab.read("document.querySelectorAll('#attached li').length") == 2, 20, "the attachments")
    tab.send("compare these")
    tab.await_reply()
    need(lambda: not tab.get("#unsaved", "hidden"), 10, "the warning that the storage is full")
    time.sleep(3)
    old.call("Page.setWebLifecycleState", state="frozen")  # As a browser does to a tab in the background.
    agree(tab)
    tab.click("#conversations li:last-child [title=Delete]")
    need(lambda: tab.get("#unsaved", "hidden"), 10, "the warning to go")
    say(tab.read("window.asked"))
    time.sleep(2)
    old.call("Page.setWebLifecycleState", state="active")
    time.sleep(3)
    reload(tab)
    kept = tab.read("import('./assets/conversations.js').then(({all}) => all().find((c) => c.turns[0].prompt === 'compare these').turns[0].files)")
    lengths = {file["name"]: len(file["text"]) for file in kept}
    return {file["name"]: file["text"] for file in kept} != FILES, f"two files of 2400 characters were saved, and after a reload they have {lengths}"


main(scenario)
