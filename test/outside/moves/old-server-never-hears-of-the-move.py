#!/usr/bin/env python3
"""B7, B8 and E7, and the guide: "Leave the old server up for a while. Volunteers hear of the move from it and then leave it."

Only `trackers --add` tells the old server of a move, and only once. If that server is stopped just then, as for the copy of its folder, the command says nothing of
it, and nothing tries again. Volunteers stay with the old server and get a replaced version as confirmed. With --typo the old server runs throughout, but the operator
mistypes the address and corrects it, and the correction is not sent there. --control has neither mishap, and stops the old server after the move."""
from lib import *


def test():
    move = Move()
    stopped = not CONTROL and "--typo" not in sys.argv
    if stopped:
        move.old.stop()
    move.copy_folder()
    if not CONTROL and not stopped:
        move.readdress("198.51.100.11")
    move.readdress()
    if stopped:
        move.host(move.old)
    move.host(move.new)
    time.sleep(20)
    if CONTROL:
        move.old.stop()
    return move.verdict()


enter_namespace()
main(test)
