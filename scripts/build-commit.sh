#!/usr/bin/env bash
# Builds the kestrel of an earlier commit, which needs a clone with its history.
set -euo pipefail
commit=${1:?usage: build-commit.sh COMMIT PROGRAM}
program=${2:?usage: build-commit.sh COMMIT PROGRAM}
tree=$(mktemp -d)
trap 'rm -r "$tree"' EXIT
git -C "$(dirname "$0")/.." archive "$commit" | tar -x -C "$tree"
CGO_ENABLED=0 go build -C "$tree" -ldflags "-X main.version=$commit" -o built ./cmd/kestrel
mv "$tree/built" "$program"
