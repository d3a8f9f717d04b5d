#!/usr/bin/env bash
# Runs a small swarm with one build of kestrel, and archives the data folders that it leaves.
# Every later build must be able to carry on with them: see test/folders_test.go.
#
#   scripts/record-folders.sh bin/kestrel test/testdata/folders/$(git rev-parse --short HEAD).tar.gz
set -euo pipefail

kestrel=$(realpath "$1")
archive=$(realpath -m "$2")
# The folders name the model's file by its path, and the tracker by its address, so the test uses the same two.
dir=/tmp/kestrel-recorded-folders
address=127.0.0.1:24155

mkdir "$dir"
trap 'jobs -p | xargs -r kill; wait; rm -rf "$dir"' EXIT
cd "$dir"
export KESTREL_HEADROOM=0 KESTREL_HTTP=127.0.0.1:0

"$kestrel" generate tiny.gguf --layers 2 --experts 8 --slice 2000 --dense 4000 --hot-share 0
"$kestrel" run --file tiny.gguf --max-tokens 12 "why do kestrels hover" </dev/null >reply.txt
"$kestrel" --data operator init "$address" >invite.txt
"$kestrel" --data operator publish tiny.gguf --name tiny --chunk 1000
"$kestrel" --data operator host --listen "$address" --new-swarm --unpaced &
sleep 3
"$kestrel" --data operator invite anna >named-invite.txt || cp invite.txt named-invite.txt # the first builds had no named invites
sleep 1

"$kestrel" --data donor join "$(cat named-invite.txt)"
printf 'disk = "1MB"\nmax-upload = "20Mbit"\n' >donor/config.toml
"$kestrel" --data donor donate &
"$kestrel" --data chatter join "$(cat invite.txt)"
"$kestrel" --data chatter pull --all tiny
"$kestrel" --data importer join "$(cat invite.txt)"
"$kestrel" --data importer import tiny tiny.gguf
until "$kestrel" --data operator status --json | grep -q '"least_copies":1'; do sleep 1; done

# The donor also keeps the only copies of a replaced version and of a withdrawn one.
for seed in 3 4; do
  before=$(find donor -name '*-*-1000' | wc -l)
  "$kestrel" generate "retired$seed.gguf" --layers 2 --experts 8 --slice 2000 --dense 4000 --hot-share 0 --seed "$seed"
  "$kestrel" --data operator publish "retired$seed.gguf" --name retired --chunk 1000
  until (($(find donor -name '*-*-1000' | wc -l) > before)); do sleep 1; done
  while "$kestrel" --data operator status --json | grep -q '"least_copies":0'; do sleep 1; done
done
"$kestrel" --data operator withdraw retired
rm retired?.gguf
sleep 5

for job in $(jobs -p | tac); do
  kill "$job"
  wait "$job" || true
done
mkdir -p "$(dirname "$archive")"
tar --owner=0 --group=0 --numeric-owner --sort=name -czf "$archive" .
