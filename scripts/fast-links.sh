#!/usr/bin/env bash
# Usage: fast-links.sh CASE KESTREL...
#
# Measures how fast, and on how much CPU, each given program pulls a model of 21 MB slices over a link that is no limit.
# In the same rounds curl fetches the same bytes from nginx over HTTPS, and libtorrent from its own seeds. The cases are:
#
#   one      one seed, at an address that looks public
#   four     four volunteers that hold the model, each in its own network; curl fetches a quarter from each
#   lan      one seed, in a swarm that has only private addresses
#   long     as one, at 10 Gbit/s and 30 ms. CABLE names a build of ./lab/cable, which runs on CABLE_CORES if that is set
#   no-udp   as one, with UDP dropped
#   no-tcp   as one, with Kestrel's TCP dropped, so that it keeps to QUIC as on a punched path
#   four-no-tcp   as four, in the same way
#   lossy    as one, with 0.5% of the chatter's packets dropped, after the kernel has merged them
#
# A program may be a pair, HOLDERS:CHATTER, to mix two versions. ROUNDS (3) and LAYERS (12, of 336 MB) set the size.
# A rate counts from the start of the process to its exit. CPU is in seconds for a GB, at the chatter and at the holders.
#
# It runs as root on Linux, in namespaces of its own that have no route out, and needs ip, nft, nginx, curl, openssl and python3-libtorrent.
# Files are kept in memory: the model's size three times over, and four times more for each program in case four.
# Run it under taskset, on four quiet cores.
set -euo pipefail
export LC_ALL=C PATH=$PATH:/usr/sbin:/sbin

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
[ $# -ge 2 ] || usage
case $1 in
one | long | no-udp | no-tcp | lossy) net=198.18 holders=(1) ;;
four | four-no-tcp) net=198.18 holders=(2 3 4 5) ;;
lan) net=192.168 holders=(1) ;;
*) usage ;;
esac
if [ "${FAST_LINKS_PID:-}" != $$ ]; then
	FAST_LINKS_PID=$$ exec unshare --net --mount bash "$0" "$@"
fi
case=$1
shift
names=("$@")
torrent=$(realpath "$(dirname "$0")/fast-links-torrent.py")
[ "$case" != long ] || CABLE=$(realpath -e "${CABLE:?must name a build of ./lab/cable}")
for name in "${names[@]}"; do
	senders+=("$(realpath -e "${name%:*}")")
	chatters+=("$(realpath -e "${name#*:}")")
done

work=$(mktemp -d)
mount -t tmpfs -o size=90% fast-links "$work"
cd "$work"
finish() {
	[ $? = 0 ] || tail -n 5 ./*.log >&2
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	cd / && umount -l "$work" && rmdir "$work"
}
trap finish EXIT

# Machine N is at $net.N.2. Number 1 is the seed's, and number 9 the chatter's.
ip link add switch up type bridge
for n in $(printf '%s\n' 1 9 "${holders[@]}" | sort -u); do
	touch "net$n"
	unshare --net="net$n" ip link set lo up
	if [ "$case $n" = "long 9" ]; then
		${CABLE_CORES:+taskset -c "$CABLE_CORES"} "$CABLE" port9 eth0 >cable.log 2>&1 &
		until ip link set eth0 netns "$work/net9" 2>/dev/null; do kill -0 $!; done
	else
		ip link add "port$n" type veth peer name eth0 netns "$work/net$n"
	fi
	ip link set "port$n" up master switch
	nsenter --net="net$n" sh -ec "ip addr add $net.$n.2/16 dev eth0; ip link set eth0 up"
done
on() { nsenter --net="net$1" "${@:2}"; }
# start MACHINE COMMAND... leaves the id of the new process in $!.
start() { nsenter --net="net$1" "${@:2}" >>"machine$1.log" 2>&1 & }
await() { on "$1" curl -so /dev/null --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused "${@:2}"; }

"${senders[0]}" --data scratch generate --layers "${LAYERS:-12}" --experts 16 --slice 21MB --dense 42MB model.gguf >setup.log 2>&1
bytes=$(stat -c %s model.gguf)

# Each program has a swarm of its own, which is idle while the others are measured.
for i in "${!names[@]}"; do
	kestrel=${senders[i]}
	invites[i]=$("$kestrel" --data "seed$i" init "$net.1.2:$((22100 + 10 * i))" 2>>setup.log)
	"$kestrel" --data "seed$i" publish "$work/model.gguf" --name model --no-profile >>setup.log 2>&1
	start 1 "$kestrel" --data "seed$i" host --new-swarm --http "127.0.0.1:$((22200 + i))"
	servers[i]=$!
	await 1 "http://127.0.0.1:$((22200 + i))/healthz"
	[ "${case%-no-tcp}" = four ] || continue
	for n in "${holders[@]}"; do
		volunteer=("$kestrel" --data "holder$i-$n" --join "${invites[i]}")
		on "$n" "${volunteer[@]}" pull --all model >>setup.log 2>&1
		start "$n" "${volunteer[@]}" serve --whole-link --listen ":$((22300 + i))" --http "127.0.0.1:$((22200 + i))"
		servers[i]+=" $!"
		await "$n" "http://127.0.0.1:$((22200 + i))/"
	done
done

openssl req -x509 -newkey ed25519 -nodes -subj /CN=holder -keyout tls.pem -out tls.pem 2>>setup.log
web=
transfers=()
part=$(((bytes + ${#holders[@]} - 1) / ${#holders[@]}))
for k in "${!holders[@]}"; do
	n=${holders[k]}
	# The cipher is the one that Kestrel uses.
	cat >"nginx$n.conf" <<-END
		daemon off; master_process off; pid nginx$n.pid; events {}
		http { access_log off; server {
			listen 22443 ssl; root $work; ssl_certificate tls.pem; ssl_certificate_key tls.pem;
			ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		} }
	END
	start "$n" nginx -e stderr -p "$work" -c "nginx$n.conf"
	web+=" $!"
	await 9 -kI "https://$net.$n.2:22443/model.gguf"
	transfers+=("-r $((k * part))-$(((k + 1) * part - 1)) -o part$k https://$net.$n.2:22443/model.gguf")
done
printf '%s\n' "${transfers[@]}" >transfers

"$torrent" create model.gguf
seeders=
for n in "${holders[@]}"; do
	start "$n" "$torrent" seed model.gguf "$net.$n.2"
	seeders+=" $!"
	seeder_ips+=("$net.$n.2")
	until [ -e "seeding-$net.$n.2" ]; do kill -0 $! && sleep 0.1 || exit 1; done
done

drop() { on 9 nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in $1 drop"; }
case $case in
no-udp) drop 'ip protocol udp' ;;
*no-tcp) drop 'tcp sport 22100-22399' ;;
lossy) drop 'numgen random mod 200 0' ;;
esac

ticks() { for pid in $1; do sed 's/.*) //' "/proc/$pid/stat"; done | awk '{ sum += $12 + $13 } END { print sum }'; }
# measure NAME SERVER_PIDS COMMAND... runs a command on the chatter's machine, and prints and keeps a row of figures.
measure() {
	local before TIMEFORMAT='%R %U %S'
	# A virtual machine is slow to touch memory that has lain unused, which would count against whoever came first.
	cp model.gguf warm && rm warm
	before=$(ticks "$2")
	{ time on 9 timeout 600 "${@:3}" >chatter.log 2>&1 </dev/null; } 2>took
	awk -v name="$1" -v gb="${bytes}e-9" -v up="$(($(ticks "$2") - before))" -v hz="$(getconf CLK_TCK)" \
		'{ printf "%7.2f %6.2f %6.2f  %s\n", 8 * gb / $1, ($2 + $3) / gb, up / hz / gb, name }' took | tee -a rows
}

echo " Gbit/s   down     up  ($case, $bytes bytes)"
for _ in $(seq "${ROUNDS:-3}"); do
	for i in "${!names[@]}"; do
		chatter=("${chatters[i]}" --data chatter --join "${invites[i]}")
		measure "${names[i]}" "${servers[i]}" "${chatter[@]}" pull --all model
		"${chatter[@]}" export --offline model copy.gguf >export.log 2>&1
		cmp copy.gguf model.gguf
		rm -r chatter copy.gguf
	done
	measure https "$web" xargs -a transfers -L 1 -P 0 curl -sSfk --noproxy '*'
	cat part? | cmp - model.gguf
	rm part?
	measure libtorrent "$seeders" "$torrent" get model.gguf "$net.9.2" "${seeder_ips[@]}"
	cmp torrent/model.gguf model.gguf
	rm -r torrent
done

echo "medians:"
for name in "${names[@]}" https libtorrent; do
	for column in 1 2 3; do
		awk -v name="$name" -v c="$column" '$4 == name { print $c }' rows | sort -n |
			awk '{ v[NR] = $1 } END { printf "%7.2f", v[int((NR + 1) / 2)] }'
	done
	echo "  $name"
done
