#!/usr/bin/env bash
# Runs several storms side by side, each on its own share of this machine's cores, and adds up what they checked.
#
#   storms.sh PROGRAMS OUT COUNT FIRST_SEED TURNS FAULTS [FLAG...]
#
# PROGRAMS is the folder from build-checker.sh. TURNS and FAULTS are divided among the storms, and a storm with an even seed enrols its donors. Seeds 3, 7, 11 and so on trust no donor.
# A storm keeps about five cores busy. Give it six, or the time limits will measure the machine and not the swarm.
set -euo pipefail
[ $# -ge 6 ] || { sed -n '2,7s/^# \?//p' "$0" >&2 && exit 2; }
bin=$1 out=$2 count=$3 first_seed=$4
turns=$((($5 + count - 1) / count))
faults=$((($6 + count - 1) / count))

# All network namespaces share one table of neighbours, and Linux drops packets when it is full.
neighbours=$((count * 4096))
if [ "$(sysctl -n net.ipv4.neigh.default.gc_thresh3)" -lt $neighbours ]; then
	echo "first run: sysctl net.ipv4.neigh.default.gc_thresh2=$neighbours net.ipv4.neigh.default.gc_thresh3=$neighbours" >&2
	exit 1
fi

cores=()
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
	mapfile -t -O ${#cores[@]} cores < <(seq "${range%-*}" "${range#*-}")
done
each=$((${#cores[@]} / count))

mkdir -p "$out"
reports=() storms=()
for ((i = 0; i < count; i++)); do
	seed=$((first_seed + i))
	reports+=("$out/$seed.txt")
	taskset -c "$(tr ' ' , <<<"${cores[*]:i*each:each}")" "$bin/checker" storm --thorough \
		--kestrel "$bin/kestrel" --skewed "$bin/kestrel-skewed" --older "$bin/kestrel-older" --liar "$bin/liar" \
		--real "$(dirname "$0")/../models/fledgling.gguf" --out "$out/$seed" \
		--seed $seed --turns $turns --faults $faults --enrol=$((seed % 2 == 0)) --trust-nobody=$((seed % 4 == 3)) "${@:7}" >"$out/$seed.txt" 2>&1 &
	storms+=($!)
done
trap 'kill "${storms[@]}"' INT TERM
echo "The storms write their progress and their reports to ${reports[*]}"

failed=0
for storm in "${storms[@]}"; do
	wait "$storm" || failed=$((failed + 1))
done
grep -H -e 'are on three disks again' -e 'of its cap' -e BROKEN -e 'NOT SHOWN' -e '^checker:' "${reports[@]}" || true
awk '
	/^ *[0-9]+ turns right$/ { turns += $1 }
	/^ *[0-9]+ turns right, before the last node was upgraded$/ { turns -= $1 }
	/^ *[0-9]+ faults$/ { faults += $1 }
	/^ *[0-9]+ faults, before the last node was upgraded$/ { faults -= $1 }
	END { printf "After the upgrades there were %d right turns and %d faults.\n", turns, faults }
' "${reports[@]}"
echo "$failed of $count storms failed."
[ $failed = 0 ]
