#!/usr/bin/env bash
# Runs every fuzz target in turn, each for the time given, and fails if any of them does.
set -euo pipefail
cd "$(dirname "$0")/.."

fuzztime=${1:?usage: scripts/fuzz.sh TIME}
failed=()
while IFS=: read -r file declaration; do
	package=$(dirname "$file")
	target=${declaration#func }
	echo "fuzzing $target in $package"
	go test -run='^$' -fuzz="^$target\$" -fuzztime="$fuzztime" "./$package" </dev/null || failed+=("$package:$target")
done < <(grep -rEo --include='*_test.go' '^func Fuzz[A-Za-z0-9_]*' cmd internal lab test | sort)

if ((${#failed[@]} > 0)); then
	echo "these targets failed: ${failed[*]}" >&2
	exit 1
fi
