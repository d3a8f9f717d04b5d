#!/usr/bin/env python3
"""With a key, a request may give it "as the password of any user" (docs/reference/api.md).

A GET from a program whose User-Agent begins with Mozilla/, as those of PowerShell and of uptime monitors do, is refused as another
site's page. With --control the program is curl."""
import base64
from lib import *


def check():
    _, member = swarm(m=model("Hello."))
    node = member().serve("--api-key", "secret")
    agent = "curl/8.5.0" if CONTROL else "Mozilla/5.0 (Windows NT 10.0; Microsoft Windows 10.0.19045; en-US) PowerShell/7.4.0"
    headers = {"User-Agent": agent, "Authorization": "Basic " + base64.b64encode(b"me:secret").decode()}
    try:
        return False, f"GET /v1/models gave {urllib.request.urlopen(urllib.request.Request(node.url + '/v1/models', headers=headers)).status}"
    except urllib.error.HTTPError as e:
        return True, f"GET /v1/models gave {e.code} {e.read()[:60]}"


main(check)
