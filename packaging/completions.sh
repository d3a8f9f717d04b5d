#!/bin/sh
# Writes the shell completions that go into a release.
set -e
mkdir -p bin/completions
for shell in bash zsh fish; do
  go run ./cmd/kestrel completion "$shell" >"bin/completions/kestrel.$shell"
done
