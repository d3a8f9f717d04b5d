#!/usr/bin/env bash
# Measures what a turn costs beside llama-server, and ends with a table. Its arguments go to lab/stock, and may name other trials.
# It needs root, micromamba and 7 GB in out/, on a quiet Linux machine with x86-64. Use taskset to give it fewer CPUs.
#
#   scripts/beside-llama-server.sh -read-ahead-kb 128,64 turns check history reply
set -euo pipefail
cd "$(dirname "$0")/.."

# The server is conda-forge's, on Kestrel's own ggml, so that both have the same kernels.
stock=$PWD/out/llama-server
export KESTREL_LLAMA_DIR=$stock/ggml
go build -o bin/ ./cmd/kestrel ./lab/stock
if [ ! -e "$stock/ready" ]; then
  rm -rf "$stock"
  micromamba create --quiet --yes --no-deps --prefix "$stock" --channel conda-forge llama.cpp=9222=cpu_mkl_h261e0c4_0 libstdcxx
  bin/kestrel engine install
  rm "$stock"/lib/libggml*
  ln -s "$stock"/ggml/libggml-base.so "$stock"/lib/
  ln -s libggml-base.so "$stock"/lib/libggml-base.so.0
  ln -s "$stock"/ggml/libggml.*.so "$stock"/lib/libggml.so.0
  ln -s "$stock"/ggml/libggml-cpu-*.so "$stock"/bin/
  touch "$stock/ready"
fi

cgroup=/sys/fs/cgroup/memory
[ -d $cgroup ] || cgroup=/sys/fs/cgroup
[ $# -gt 0 ] || set -- turns check history reply
exec bin/stock -stock "$stock/bin/llama-server" -cgroup $cgroup "$@"
