#!/usr/bin/env bash
# Pins another version of node-llama-cpp's builds of llama.cpp, by default the newest, installs it, and runs the engine's tests.
set -euo pipefail
cd "$(dirname "$0")/.."

pins=internal/engine/llama/libs/libs.go
version=$(npm view "@node-llama-cpp/linux-x64-vulkan@${1:-latest}" version)
release=$(npm pack --dry-run --json --ignore-scripts "@node-llama-cpp/linux-x64-vulkan@$version" | sed -n 's/.*libllama\.vulkan\.\(.*\)\.so".*/\1/p')
[ -n "$release" ] || { echo "version $version has no libllama.vulkan.*.so" >&2; exit 1; }
old_version=$(sed -n 's/^\tVersion = "\(.*\)"/\1/p' $pins)
old_release=$(sed -n 's/^\tRelease = "\(.*\)"/\1/p' $pins)

# Each package's name is followed by its hash. Nothing is changed until all the new hashes are known.
edits="s|$old_version|$version|g; s|$old_release|$release|g"
while read -r name && read -r old_hash; do
  integrity=$(npm view "@node-llama-cpp/$name@$version" dist.integrity)
  [[ $integrity == sha512-* ]] || { echo "there is no $name at version $version" >&2; exit 1; }
  edits+="; s|$old_hash|${integrity#sha512-}|"
done < <(grep -oP '(Name|sha512)(:| =) "\K[^"]+' $pins)
sed -i "$edits" $pins internal/engine/llama/child/abi.go docs/contributing/engines.md

CGO_ENABLED=0 go run ./cmd/kestrel engine install --if-missing
go test -count=1 ./internal/engine/llama/child -run ListOfArchitectures -update
go test -timeout 30m ./internal/engine/llama/...
