#!/usr/bin/env bash
# Copies the chat page's third-party scripts, unchanged, from their npm packages into the assets that the program embeds.
set -euo pipefail
into=$(cd "$(dirname "$0")/.." && pwd)/internal/httpd/web/assets/lib

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
mkdir -p "$into"
: >"$into/LICENSES.txt"

# take copies one file of a package under a new name, and adds the package's licence.
take() {
  tar xzf "$(npm pack --silent --ignore-scripts "$1")"
  cp "package/$2" "$into/$3"
  printf '==== %s is from %s ====\n\n%s\n\n' "$3" "$1" "$(cat package/LICENSE)" >>"$into/LICENSES.txt"
  rm -r package
}

take marked@18.4.5 lib/marked.esm.js marked.js
take dompurify@3.5.3 dist/purify.es.mjs purify.js
take @highlightjs/cdn-assets@11.13.1 es/highlight.min.js highlight.js
