#!/usr/bin/env bash
# Installs the programs that the tests drive. It does nothing when they are all there.
set -euo pipefail

PATH=$PATH:/usr/sbin:/sbin
missing=()

# need takes a Debian package, and a command that succeeds once it is installed.
need() { "${@:2}" >/dev/null 2>&1 || missing+=("$1"); }

need gcc command -v gcc # for the race detector
need libc6-dev ls /usr/include/stdlib.h
need btrfs-progs command -v mkfs.btrfs
need bindfs command -v bindfs
need chromium command -v chromium
need git command -v git
need iproute2 command -v ip
need nftables command -v nft
need python3-libtorrent /usr/bin/python3 -c "import libtorrent"
need python3-jinja2 /usr/bin/python3 -c "import jinja2"
need python3-yaml /usr/bin/python3 -c "import yaml"
need nginx-light command -v nginx
need npm command -v npm
need strace command -v strace
need tmux command -v tmux
need wine command -v wine
need zip command -v zip
need wine64 ls /usr/lib/wine/wine64
need gcc-mingw-w64-x86-64-win32 command -v x86_64-w64-mingw32-gcc
need mesa-vulkan-drivers ls /usr/share/vulkan/icd.d/lvp_icd*

[ ${#missing[@]} -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
  echo "Some tests need these programs; install them with your package manager: ${missing[*]}" >&2
  exit 0
fi
sudo=()
[ "$(id -u)" -eq 0 ] || sudo=(sudo)
"${sudo[@]}" apt-get update -qq
"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
