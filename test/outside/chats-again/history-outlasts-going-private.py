"""H12: an open conversation saves what is typed in `history` after the machine has become private.

The line editor saves a message before the turn begins. So the turn that is refused, because serve has restarted as private, is
written down all the same, and so is each later try. --control starts the conversation after the restart."""
from guestlib import *


def check():
    _, member = swarm(m=generate(1))
    node = member().serve()

    def converse():
        terminal = Terminal(node.command + ["run", "m", "--max-tokens", "3"])
        terminal.read(">>> ")
        return terminal

    terminal = None if CONTROL else converse()
    node.do("config", "private", "true")
    node.stop()
    node.serve()
    terminal = terminal or converse()
    terminal.type("a secret\r")
    terminal.read(r"secret.*\n.*\n.*>>> ")
    path = f"{node.dir}/history"
    saved = os.path.exists(path) and "a secret" in open(path).read()
    return saved, "the private machine's history " + ("has" if saved else "does not have") + " the message"


main(check)
