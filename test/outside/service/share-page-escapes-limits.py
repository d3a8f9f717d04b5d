#!/usr/bin/env python3
"""A friend is downloading the program from the link's page when the owner of the `share` pauses it. --control pauses before the download begins."""
from lib import *
import re, urllib.parse


def test():
    op = Machine("op")
    link = share(op, generate("m.gguf"), "--no-profile")
    offered = lambda: re.findall(r'href="([^"]*\.(?:tar\.gz|zip))"', urllib.request.urlopen(link, timeout=200).read().decode())
    archives = wait(offered, 120, step=1)
    need(archives, "the page offers no download")
    address = urllib.parse.urljoin(urllib.request.urlopen(link).url, archives[0])
    if CONTROL:
        op.do("pause")
    got = 0
    try:
        download = urllib.request.urlopen(address)
        op.do("pause")
        time.sleep(3)
        while part := download.read(1 << 16):
            got += len(part)
    except OSError:
        pass
    op.stop()
    counted = json.loads(op.do("config", "--json"))["traffic"]["month_bytes"]
    # The sockets' buffers can hold a few megabytes from before the pause.
    return got > 10e6, f"{got / 1e6:.1f} MB arrived during the pause, and the month's count is {counted / 1e6:.1f} MB"


main(test)
