"""A11, F8: a terminal conversation that works through `serve` can never go on once `serve` has been restarted.

Run reads control.json once, and keeps that port and certificate. Every later message, and /retry, then says "lost the
connection", although a new serve is running on the folder, so the user must leave, and loses the conversation. A service is
restarted after any failure or upgrade, and `kestrel config` asks for a restart too.
--control does not restart serve."""
from lib import *


def check():
    _, member = swarm(m=model("Indeed."))
    node = member().serve()
    terminal = Terminal(node.command + ["run", "m"])
    terminal.read(">>> ")
    terminal.type("Hello\r")
    terminal.read(r"Indeed\..*>>> ")
    if not CONTROL:
        node.stop()
        node.serve()
    for message in "Go on", "/retry", "/retry":
        time.sleep(2)
        terminal.type(message + "\r")
        said = terminal.read(r"Indeed\.|kestrel: [^\n]*\n")
        if "Indeed." in said:
            return False, "the conversation went on"
    return True, "with serve running again, a message and two retries failed: " + re.search("kestrel: .*", said)[0]


main(check)
