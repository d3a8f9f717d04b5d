#!/usr/bin/env python3
"""web.py FOLDER PORT: serves ranges of the folder's files. The file FOLDER/mood makes it misbehave: busy, limit, lie, short, hang or gone."""
import contextlib
import http.server
import os
import re
import sys
import time

FOLDER = sys.argv[1]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", keep=None, **headers):
        self.send_response(status)
        for name, value in dict(headers, Content_Length=len(body)).items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        self.wfile.write(body[:keep] * (self.command == "GET"))
        self.close_connection |= keep is not None

    def do_GET(self):
        mood, path = "", f"{FOLDER}/{os.path.basename(self.path)}"
        with contextlib.suppress(OSError):
            mood = open(f"{FOLDER}/mood").read()
        if mood == "hang":
            self.close_connection = True
            return time.sleep(40)
        if mood in ("busy", "limit"):
            return self.answer(503) if mood == "busy" else self.answer(429, Retry_After=3)
        if mood == "gone" or not os.path.isfile(path):
            return self.answer(404)
        size, asked = os.path.getsize(path), re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        a, b = (int(asked[1]), min(int(asked[2] or size), size - 1)) if asked else (0, size - 1)
        with open(path, "rb") as f:
            body = bytearray(os.pread(f.fileno(), b + 1 - a, a))
        body[len(body) // 2] ^= mood == "lie"
        self.answer(206 if asked else 200, body, len(body) // 2 if mood == "short" else None, ETag=f'"{os.stat(path).st_mtime_ns}"', Accept_Ranges="bytes",
                    **dict(Content_Range=f"bytes {a}-{b}/{size}") if asked else {})

    do_HEAD = do_GET


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        pass


Server(("", int(sys.argv[2])), Handler).serve_forever()
