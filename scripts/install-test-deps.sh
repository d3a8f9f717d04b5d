#!/usr/bin/env bash
# Installs the programs that the tests drive. It does nothing when they are all there.
set -euo pipefail

# Each entry is a Debian package, and a command that succeeds once it is installed.
declare -A probes=(
  [chromium]='command -v chromium'
  [iproute2]='command -v ip'
  [nftables]='command -v nft'
  [python3-libtorrent]='/usr/bin/python3 -c "import libtorrent"'
  [npm]='command -v npm'
  [mesa-vulkan-drivers]='ls /usr/share/vulkan/icd.d/lvp_icd*'
)

missing=()
for package in "${!probes[@]}"; do
  PATH=$PATH:/usr/sbin:/sbin bash -c "${probes[$package]}" >/dev/null 2>&1 || missing+=("$package")
done
[ ${#missing[@]} -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
  echo "Some tests need these programs; install them with your package manager: ${missing[*]}" >&2
  exit 0
fi
sudo=()
[ "$(id -u)" -eq 0 ] || sudo=(sudo)
"${sudo[@]}" apt-get update -qq
"${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
