#!/usr/bin/env bash
# Plays one node of a scenario on a machine of its own. Run it as root, with kestrel, checker, ip, tc, nft and mkfs.ext4 on the PATH.
#
#   machine.sh set-up KIT SCRATCH RECORDS DEVICE [GGUF]   make its link and its disk; the seed needs the model's file
#   machine.sh play KIT SCRATCH RECORDS TIME [FLAG...]    play its part; TIME is time 0, in Unix seconds, and the flags are checker play's
#
# The node lives in a home, behind a router that has the scenario's rates, queues, loss and NAT:
#
#   home 192.168.1.2 -- router 192.168.0.2 -- this machine, on DEVICE
#
# The machine itself passes the node's port through, as a modem does. Delays are those between the machines.
set -euo pipefail
verb=${1:?say set-up or play} kit=${2:?} scratch=${3:?} records=${4:?}
# shellcheck source=/dev/null
source "$kit/settings"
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

# learn records the right digest of each slice, by importing the model from a swarm of one that nobody else can reach.
learn() (
	export KESTREL_DATA=$scratch/learning
	kestrel init 127.0.0.1 >/dev/null 2>&1
	kestrel publish "$1" --no-profile --name "$model" >/dev/null
	ip netns exec kestrel-home kestrel host >/dev/null 2>&1 &
	trap 'kill $!; wait; rm -r "$KESTREL_DATA"' EXIT
	home kestrel import --copy "$model" "$1"
	checker disk --genuine "$KESTREL_DATA/chatter/slices" >"$records/genuine.jsonl"
)

# format makes the node's disk: a file system in a file, so that it can be filled and can lose power by itself.
# It has 2 GB more than the node may use, since Kestrel leaves 1 GB free.
format() {
	rm -f "$scratch/disk"
	truncate -s $((disk_bytes + 2000000000)) "$scratch/disk"
	mkfs.ext4 -q -m 0 -b 4096 -d "$scratch/data" "$scratch/disk"
}

case $verb in
set-up)
	cable
	shape wan "$up_mbit"
	shape lan "$down_mbit"
	translate "${5:?}"
	rm -rf "$scratch/data"
	mkdir -p "$scratch" "$records"
	cp -r "$kit/data" "$scratch/data"
	if [ "$role" = seed ]; then
		learn "${6:?}"
		kestrel publish "$6" --no-profile --name "$model" --data "$scratch/data"
	fi
	format
	echo "$name is ready"
	;;
play)
	home checker play --kit "$kit" --disk "$scratch/disk" --data "$scratch/data" --router kestrel-router --out "$records" --at "${5:?}" "${@:6}"
	;;
esac
