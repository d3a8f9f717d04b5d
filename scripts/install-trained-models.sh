#!/usr/bin/env bash
# Downloads four trained models for test/trained_test.go, converts them with llama.cpp's own converter, and records what
# llama-server and Python's transformers make of them. It does nothing when that is up to date.
# It needs 8 GB of disk while it runs, and leaves 2 GB. A failure is only a warning, unless --strict is given.
set -euo pipefail
cd "$(dirname "$0")/.."

dir=$HOME/.cache/kestrel-tests/trained
recipe=$(cat scripts/install-trained-models.sh test/trained/record.py | cksum)
[ "$(cat "$dir/recipe" 2>/dev/null)" != "$recipe" ] || exit 0

if [ "${1:-}" != --strict ]; then
	# The models come from outside the package registries, so the other tests go on without them.
	if ! scripts/install-trained-models.sh --strict; then
		rm -rf "$dir"
		echo "TestTrainedModels will be skipped. It needs micromamba (https://mamba.readthedocs.io), and Hugging Face in reach." >&2
	fi
	exit 0
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
rm -rf "$dir"
mkdir -p "$dir"

# Later builds of llama.cpp lack the converter.
micromamba create --quiet --yes --prefix "$scratch/tools" --channel conda-forge python=3.12 pip pytorch-cpu 'llama.cpp=8646=cpu*'
"$scratch/tools/bin/python" -m pip install --quiet --root-user-action ignore transformers==4.57.6 gguf==0.19.0 sentencepiece protobuf
PATH=$scratch/tools/bin:$PATH HF_HOME=$scratch/hub python test/trained/record.py "$dir"

micromamba create --quiet --yes --prefix "$dir/clients" --channel conda-forge python=3.12 pip
"$dir/clients/bin/python" -m pip install --quiet --root-user-action ignore openai==3.80.0 anthropic==2.25.0 ollama==0.6.5
echo "$recipe" >"$dir/recipe"
