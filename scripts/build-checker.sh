#!/usr/bin/env bash
# Builds kestrel, the checker and its liar into a folder, with kestrel-skewed and kestrel-older beside them.
#
# kestrel-older is built from an earlier commit, which needs a clone with its history. It must speak a protocol that we talk to.
#
# Linux has one wall clock for all processes, and Go reads it without the C library, so it cannot be faked from outside.
# kestrel-skewed is therefore the same source on a standard library whose time.Now is off by $CLOCK_SKEW_S.
set -euo pipefail
out=$(realpath -m "${1:?usage: build-checker.sh FOLDER COMMIT}")
older=${2:?usage: build-checker.sh FOLDER COMMIT}
cd "$(dirname "$0")/.."
export CGO_ENABLED=0
go build -o "$out/" ./cmd/kestrel ./test/checker ./test/checker/liar
scripts/build-commit.sh "$older" "$out/kestrel-older"

overlay=$(mktemp -d)
trap 'rm -r "$overlay"' EXIT

time=$(go env GOROOT)/src/time/time.go
sed -e '/^func Now() Time {$/{n;s/$/\n\tsec += clockSkewS/}' -e 's/^\t"errors"$/&\n\t"syscall"/' "$time" >"$overlay/time.go"
grep -q 'sec += clockSkewS' "$overlay/time.go"
cat >>"$overlay/time.go" <<'GO'

var clockSkewS = func() int64 {
	text, _ := syscall.Getenv("CLOCK_SKEW_S")
	seconds, _ := atoi(text)
	return int64(seconds)
}()
GO
printf '{"Replace": {"%s": "%s"}}' "$time" "$overlay/time.go" >"$overlay/overlay.json"
go build -overlay "$overlay/overlay.json" -o "$out/kestrel-skewed" ./cmd/kestrel
