#!/usr/bin/env bash
# Makes a .deb and an .rpm of the folder that archive.sh has built for Linux.
#
#   packaging/packages.sh amd64 dist
set -euo pipefail

out=$(cd "$2" && pwd)
cd "$(dirname "$0")/.."

VERSION=$(cat cmd/kestrel/VERSION)
export VERSION ARCH=$1 RELEASE=$out/kestrel-linux-$1
for format in deb rpm; do
  go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.46.3 package --config packaging/nfpm.yaml --packager "$format" --target "$out"
done
