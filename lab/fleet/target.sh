#!/usr/bin/env bash
# Plays one machine's part of the whole target, with the seed killed while it is the only source.
#
#   lab/fleet/target.sh FLEET NTH OUT HOST...
#
# FLEET is the built lab/fleet. Run this at the top of the repository, as root, on every HOST within three minutes. The first four
# hosts have the servers, and need 4 cores each. The others need 350 cores together, or twice that for a p99 that is not theirs.
# Then gather the records in each OUT, and give them to `fleet judge`.
set -euo pipefail

fleet=$1 nth=$2 out=$3
shift 3
machines=$(printf '%s:7000,' "$@")

data=$(mktemp -d)
mount -t tmpfs none "$data"
trap 'umount "$data" && rmdir "$data"' EXIT

"$fleet" play -scenario scenarios/target.yaml -seed "${SEED:-104}" -idle 10000 -apart 4 \
	-kill 0@120+20 -kill 1@480+20 -kill 2@600+20 -kill 3@720+20 -until "${UNTIL:-0}" \
	-machines "${machines%,}" -nth "$nth" -data "$data" -out "$out"
