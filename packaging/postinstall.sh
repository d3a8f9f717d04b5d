#!/bin/sh
# Makes the user that kestrel@.service runs as.
set -e
getent passwd kestrel >/dev/null ||
  useradd --system --user-group --home-dir /var/lib/kestrel --shell /usr/sbin/nologin kestrel
install -d -o kestrel -g kestrel -m 0700 /var/lib/kestrel
install -d /etc/kestrel
