#!/usr/bin/env bash
# Builds the release for one platform, as a folder and as an archive of it. It needs Go and npm,
# for Linux micromamba, and for Windows zip; whoever unpacks it needs none of them.
#
#   packaging/archive.sh linux/amd64 dist
set -euo pipefail

os=${1%/*} arch=${1#*/}
mkdir -p "$2"
out=$(cd "$2" && pwd)
cd "$(dirname "$0")/.."

name=kestrel-$os-$arch
dir=$out/$name
rm -rf "$dir" "$dir.zip"
mkdir -p "$dir/models" "$dir/completions"

export CGO_ENABLED=0
GOOS=$os GOARCH=$arch go build -ldflags "-s -w" -o "$dir/" ./cmd/kestrel
go run ./cmd/kestrel engine install --platform "$1" --llama-dir "$dir/engine"
[ "$1" != linux/amd64 ] || go run ./cmd/kestrel engine install --pictures --llama-dir "$dir/engine"
for shell in bash zsh fish; do
  go run ./cmd/kestrel completion "$shell" >"$dir/completions/kestrel.$shell"
done
cp LICENSE README.md "$dir/"
cp internal/httpd/web/assets/lib/LICENSES.txt "$dir/LICENSES-web.txt"
cp packaging/NOTICE "$dir/engine/"
cp models/fledgling.gguf "$dir/models/"
[ "$os" != linux ] || cp packaging/kestrel@.service "$dir/"

cd "$out"
if [ "$os" = windows ]; then
  zip -qr "$name.zip" "$name"
else
  tar czf "$name.tar.gz" "$name"
fi
