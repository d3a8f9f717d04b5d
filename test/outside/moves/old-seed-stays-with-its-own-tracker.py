#!/usr/bin/env python3
"""G1 and E1, and the guide: "Volunteers hear of the move from it and then leave it, and its seed pauses itself."

The server is moved exactly as the guide says, to another IP address with the same port. The old seed looks for the moved tracker on its own machine too, finds the old
one there, and so never hears that it has moved itself. It does not pause, and volunteers go on taking it for the seed. A model that is published on the new server gets
no copies, and chats fail. --control stops the old server after the move."""
from lib import *


def test():
    move = Move()
    move.copy_folder()
    move.readdress()
    time.sleep(float(os.environ.get("GAP", 5)))
    move.host(move.new)
    time.sleep(20)
    if CONTROL:
        move.old.stop()
    return move.verdict()


enter_namespace()
main(test)
