#!/usr/bin/env bash
# Plays one node of a scenario on a machine of its own. Run it as root, with kestrel, checker, ip, tc and nft on the PATH.
#
#   machine.sh set-up KIT DATA DEVICE [GGUF]   make its link and its data folder; the seed needs the model's file
#   machine.sh play KIT DATA RECORDS WAIT_S    play its part, with time 0 in WAIT_S seconds; after a power cut, again with 0
#
# The node lives in a home, behind a router that has the scenario's rates, queues, loss and NAT:
#
#   home 192.168.1.2 -- router 192.168.0.2 -- this machine, on DEVICE
#
# The machine itself passes the node's port through, as a modem does. Delays are those between the machines.
set -euo pipefail
verb=${1:?say set-up or play} kit=${2:?} data=${3:?}
# shellcheck source=/dev/null
source "$kit/settings"
export KESTREL_DATA=$data KESTREL_JOIN=$invite
port=4100

home() { ip netns exec kestrel-home "$@"; }
router() { ip netns exec kestrel-router "$@"; }
calc() { awk "BEGIN { printf \"%d\", $1 }"; }

cable() {
	for space in kestrel-home kestrel-router; do
		ip netns delete $space 2>/dev/null && sleep 1
		ip netns add $space
		ip -n $space link set lo up
	done
	# One packet at a time, so that packets are lost singly.
	ip link add kestrel0 up gso_max_segs 1 type veth peer name wan netns kestrel-router
	ip -n kestrel-home link add eth0 up gso_max_segs 1 type veth peer name lan netns kestrel-router
	ip addr add 192.168.0.1/24 dev kestrel0
	ip route add 192.168.1.0/24 via 192.168.0.2
	printf '%s\n' 'link set wan up' 'link set lan up' 'addr add 192.168.0.2/24 dev wan' 'addr add 192.168.1.1/24 dev lan' \
		'route add default via 192.168.0.1' | router ip -batch -
	home ip addr add 192.168.1.2/24 dev eth0
	home ip route add default via 192.168.1.1 congctl lock cubic # as on the lab's kernel links
	sysctl -qw net.ipv4.ip_forward=1
	router sysctl -qw net.ipv4.ip_forward=1
}

# shape takes one of the router's devices, and a rate in Mbit/s of payload. A full frame of 1,514 bytes carries 1,448.
shape() {
	local bits
	bits=$(calc "$2 * 1e3 * 1514 / 1448")000
	router tc qdisc add dev "$1" root tbf rate "$bits" burst "$(calc "3028 + $bits / 8 / 500")" limit "$(calc "$bits / 8 * $buffer_ms / 1000")"
}

translate() {
	local device=$1 inner=192.168.1.2
	router nft "table ip loss { chain forward { type filter hook forward priority 0; numgen random mod 10000 < $(calc "$loss_percent * 100") drop; }; }"
	if [ "$nat" = cone ] || [ "$nat" = symmetric ]; then
		inner=192.168.0.2
		router nft -f - <<-RULES
			table ip router {
				chain postrouting { type nat hook postrouting priority srcnat; oifname wan masquerade $([ "$nat" = cone ] || echo fully-random); }
				chain input { type filter hook input priority 0; iifname wan drop; }
			}
		RULES
	fi
	nft -f - <<-RULES
		table ip kestrel
		flush table ip kestrel
		table ip kestrel {
			chain prerouting { type nat hook prerouting priority dstnat; iifname $device meta l4proto { tcp, udp } th dport $port dnat to $inner; }
			chain postrouting { type nat hook postrouting priority srcnat; iifname kestrel0 masquerade; }
		}
	RULES
}

start() { home kestrel "$@" --listen :$port --http 127.0.0.1:4180 >>"$records/$name.log" 2>&1 & }

play() {
	local records=$1 wait_s=$2 record=$1/$name.jsonl again=false
	[ -e "$record" ] && again=true
	touch "$record"
	case $role in
	tracker)
		start tracker --new-swarm="$($again && echo false || echo true)"
		;;
	seed)
		sleep "$wait_s" # the model is news from then on
		start seed
		;;
	donor)
		checker disk --node "$name" "$data/donor/slices" >>"$record"
		start donate --disk "${disk_bytes}B"
		checker disk --node "$name" --follow "$data/donor/slices" >>"$record"
		;;
	chatter)
		$again || sleep "$wait_s" "$start_s"
		start serve --cache "${disk_bytes}B" --token-time "${token_ms}ms"
		tail -n +$(($(wc -l <"$record") + 1)) "$kit/script" | home checker chat --node "$name" --model "$model" >>"$record"
		;;
	esac
	wait
}

case $verb in
set-up)
	cable
	shape wan "$up_mbit"
	shape lan "$down_mbit"
	translate "${4:?}"
	cp -r "$kit/data" "$data"
	[ "$role" != seed ] || kestrel publish "${5:?}" --no-profile --name "$model"
	sync
	;;
play) play "${4:?}" "${5:?}" ;;
esac
