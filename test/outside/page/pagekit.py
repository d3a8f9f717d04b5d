"""Chromium, driven through its debugging pipe, and a swarm for its page."""
import fcntl
import glob
import itertools
import json
import os
import shutil
import subprocess
import lib
from lib import ENV, ROOT, Node, SetUp, need  # noqa: F401

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
         "--disable-sync", "--window-size=1400,1000", "--remote-debugging-pipe"] + ["--no-sandbox"] * (os.geteuid() == 0)


class Browser:
    """Every Browser of a script has the same profile, so one after another is a restart."""

    def __init__(self, *flags):
        (theirs_in, out), (into, theirs_out) = os.pipe(), os.pipe()

        def give_pipes():
            high = [fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, 100) for fd in (theirs_in, theirs_out)]
            os.dup2(high[0], 3)
            os.dup2(high[1], 4)

        self.process = subprocess.Popen([shutil.which("chromium"), *FLAGS, f"--user-data-dir={ROOT}/profile", *flags], env=ENV, close_fds=False,
                                        preexec_fn=give_pipes, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        lib._children.append(self.process)
        os.close(theirs_in)
        os.close(theirs_out)
        self.out, self.into, self.rest, self.ids, self.events = open(out, "wb"), into, b"", itertools.count(1), []

    def call(self, method, session=None, **params):
        number = next(self.ids)
        self.out.write(json.dumps(dict(id=number, method=method, params=params) | ({"sessionId": session} if session else {})).encode() + b"\0")
        self.out.flush()
        while True:
            while b"\0" not in self.rest:
                if not (more := os.read(self.into, 1 << 20)):
                    raise SetUp("the browser has gone")
                self.rest += more
            text, self.rest = self.rest.split(b"\0", 1)
            message = json.loads(text)
            if message.get("id") != number:
                self.events.append(message)
            elif "error" in message:
                raise SetUp(f"{method}: {message['error']}")
            else:
                return message["result"]

    def open(self, url):
        return Tab(self, self.call("Target.createTarget", url=url)["targetId"]).ready()

    def find(self, url):
        found = need(lambda: [t for t in self.call("Target.getTargets")["targetInfos"] if t["type"] == "page" and t["url"] == url], 20, "the tab")
        return Tab(self, found[0]["targetId"]).ready()

    def quit(self):
        self.call("Browser.close")
        self.process.wait()


class Tab:
    def __init__(self, browser, target):
        self.browser, self.target = browser, target
        self.session = browser.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]

    def call(self, method, **params):
        return self.browser.call(method, self.session, **params)

    def read(self, expression):
        return self.call("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)["result"].get("value")

    def get(self, selector, field="textContent"):
        return self.read(f"[...document.querySelectorAll({json.dumps(selector)})].at(-1)?.{field}")

    def ready(self):
        self.call("Page.bringToFront")
        need(lambda: self.get("#model", "value"), 30, "the page")
        return self

    def press(self, key, code):
        for kind in ("rawKeyDown", "keyUp"):
            self.call("Input.dispatchKeyEvent", type=kind, key=key, windowsVirtualKeyCode=code)

    def click(self, selector):
        self.get(selector, "scrollIntoView({block: 'center'})")
        box = self.get(selector, "getBoundingClientRect().toJSON()")
        for kind in ("mousePressed", "mouseReleased"):
            self.call("Input.dispatchMouseEvent", type=kind, button="left", clickCount=1, x=box["x"] + box["width"] / 2, y=box["y"] + box["height"] / 2)

    def fill(self, selector, text):
        """Types over a field's text, and presses Tab."""
        self.click(selector)
        self.get(selector, "select()")
        self.call("Input.insertText", text=text)
        self.press("Tab", 9)

    def send(self, text):
        self.fill("#prompt", text)
        self.click("#send")

    def await_reply(self):
        need(lambda: self.get("#send") == "Send", 100, "the reply to end")

    def saved(self):
        return self.read("Object.keys(localStorage).filter((k) => k.startsWith('conversation ')).map((k) => JSON.parse(localStorage[k]))")


class Volunteer(Node):
    def serve(self, *flags):
        self.url = f"http://{self.ip}:{self.port + 2}/"
        return self.start("serve", *self.listen, *flags)

    def setting(self, name):
        return self.do("config", name).stdout.strip()


def browser(profile):
    """A browser with a profile of its own, which saves downloads in a folder of that name."""
    opened = Browser(f"--user-data-dir={ROOT}/{profile}")
    opened.downloads = f"{ROOT}/{profile}-downloads"
    opened.call("Browser.setDownloadBehavior", behavior="allow", downloadPath=opened.downloads)
    return opened


def choose(tab, selector, path):
    picker = tab.call("Runtime.evaluate", expression=f"document.querySelector({json.dumps(selector)})")["result"]["objectId"]
    tab.call("DOM.setFileInputFiles", objectId=picker, files=[path])


def written(name, text):
    with open(f"{ROOT}/{name}", "w") as f:
        f.write(text)
    return f.name


def import_file(tab, path):
    tab.read("document.querySelector('#imported').textContent = ''")
    choose(tab, "#import-file", path)
    return need(lambda: tab.get("#imported"), 20, "the import")


def export(tab):
    shutil.rmtree(tab.browser.downloads, ignore_errors=True)
    tab.click("#export")
    return need(lambda: glob.glob(f"{tab.browser.downloads}/*.json"), 20, "the export")[0]


def archive(name, *conversations):
    """Writes a file as Export does. Each conversation is a list of turns, of which only the fields that matter are given."""
    full = [dict(id=f"{name}{i}", model="m", settings=dict(max_tokens="8"),
                 turns=[dict(id=f"{name}{i}-{j}", prompt="hello", content="reply", reasoning="") | turn for j, turn in enumerate(turns)])
            for i, turns in enumerate(conversations)]
    return written(f"{name}.json", json.dumps(dict(format="kestrel-conversations-1", conversations=full)))


def texts(tab, selector):
    return tab.read(f"[...document.querySelectorAll({json.dumps(selector)})].map((e) => e.textContent.trim())")


def reload(tab):
    tab.read("window.stale = true")
    tab.call("Page.reload")
    need(lambda: not tab.read("window.stale"), 20, "the reload")
    tab.ready()


def agree(tab):
    """Answers OK to the page's questions, and notes them in `asked`."""
    tab.read("window.confirm = (question) => (window.asked = question)")
