#!/usr/bin/env bash
# Plays a scenario as machine.sh does on separate machines, but with a network namespace for each machine, and judges the records.
# Run it as root, with what machine.sh needs and lab/machines on the PATH.
#
#   namespaces.sh SCENARIO SEED MACHINES FOLDER
#
# Namespaces share a clock, so no clock is set wrong. They also share processors and have no delay between them,
# so the times that the judge prints say little.
set -euo pipefail
[ $# = 4 ] || { sed -n '2,8s/^# \?//p' "$0" >&2 && exit 2; }
if [ -z "${INSIDE_THE_INTERNET:-}" ]; then
	INSIDE_THE_INTERNET=1 exec unshare --net --mount "$0" "$@"
fi
scenario=$1 seed=$2 count=$3 out=$(realpath -m "$4")
machine=$(dirname "$0")/machine.sh

# A machine is a sleeping process that keeps its network and its mounts alive.
keepers=() hosts=()
trap 'kill "${keepers[@]}"' EXIT
on() { nsenter --target "${keepers[$1]}" --net --mount --wd="$PWD" "${@:2}"; }

mkdir -p /run/netns "$out"
sysctl -qw net.ipv4.ip_forward=1
for ((n = 0; n < count; n++)); do
	unshare --net --mount sleep infinity &
	keepers+=($!) hosts+=("198.18.$n.2")
	until [ "$(cat /proc/$!/comm)" = sleep ]; do sleep 0.1; done
	on $n mount -t tmpfs tmpfs /run/netns
	ip link add "plug$n" up type veth peer name eth0 netns $!
	ip addr add "198.18.$n.1/24" dev "plug$n"
	printf '%s\n' 'link set lo up' 'link set eth0 up' "addr add ${hosts[n]}/24 dev eth0" "route add default via 198.18.$n.1" | on $n ip -batch -
done

machines kit "$scenario" "$seed" "$out/kits" "${hosts[@]}"
machines model "$scenario" "$seed" "$out/model.gguf"
for ((n = 0; n < count; n++)); do
	on $n "$machine" set-up "$out/kits/$n" "$out/scratch/$n" "$out/records" eth0 "$out/model.gguf"
done

at=$(($(date +%s) + 60)) players=()
for ((n = 0; n < count; n++)); do
	on $n "$machine" play "$out/kits/$n" "$out/scratch/$n" "$out/records" $at &
	players+=($!)
done
wait "${players[@]}" || true # The judge says which machine did not play to the end.
checker judge --file "$out/model.gguf" "$out"/records/*.jsonl
