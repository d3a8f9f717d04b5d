#!/usr/bin/env bash
# Installs the client packages that test/clients_test.go drives. It does nothing when they are up to date.
set -euo pipefail
cd "$(dirname "$0")/../test/clients"

[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --silent
