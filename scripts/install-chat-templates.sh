#!/usr/bin/env bash
# Downloads the chat templates of real models, for the engine's tests. Nothing in the package is run.
set -euo pipefail

file=$HOME/.cache/kestrel-tests/chat-templates.ts
[ ! -f "$file" ] || exit 0

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
tar xzf "$(npm pack --silent --ignore-scripts @huggingface/ollama-utils@0.0.18)"
mkdir -p "$(dirname "$file")"
mv package/src/chat-template-automap.ts "$file"
