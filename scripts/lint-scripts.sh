#!/usr/bin/env bash
# Lints the Python, JavaScript and shell files that were added after 9144a3cb, and type-checks those that are not tests.
# It needs a clone with its history. The linters come from conda-forge and npm, and are kept in bin/.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=bin/linters
if [ ! -x "$tools/bin/tsc" ]; then
	command -v micromamba >/dev/null || { echo "the linters are installed with micromamba; see https://mamba.readthedocs.io" >&2 && exit 1; }
	rm -rf "$tools"
	micromamba create --quiet --yes --prefix "$PWD/$tools" --channel conda-forge ruff=0.16.9 mypy=2.3.0 shellcheck=0.11.0 nodejs=22
	PATH=$PWD/$tools/bin:$PATH npm install --silent --global --prefix "$tools" typescript@5.9.3
fi
PATH=$PWD/$tools/bin:$PATH

# Without -l0, git stops looking for renamed files once very many have been added.
added=$(git diff -l0 --name-only --diff-filter=A 9144a3cb)

# written_in lists the added files that have a suffix, or whose first line names an interpreter.
written_in() {
	local suffix=$1 interpreter=$2 file
	while IFS= read -r file; do
		if [[ $file == *."$suffix" ]] || { [ -x "$file" ] && head -n 1 "$file" | grep -aqE "^#!.*\b($interpreter)\b"; }; then
			echo "$file"
		fi
	done <<<"$added"
}
without_tests() { sed -E '\#^test/|\.test\.js$|/assets/lib/#d'; }
each() { xargs --no-run-if-empty --delimiter '\n' "$@"; }

written_in sh 'bash|sh' | each shellcheck
written_in py python3 | each ruff check --quiet --no-cache --isolated --select E4,E7,E9,F,B
written_in py python3 | without_tests | each -n 1 mypy --strict --no-error-summary --cache-dir "$tools/cache"
written_in js node | without_tests | each tsc --allowJs --checkJs --noEmit --strict --target es2022 --module es2022
