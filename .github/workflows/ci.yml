# Runs .ci/run on every change, and then builds the archives and the image. It publishes nothing: the archives are kept with the run.
name: ci

on:
  push:
    branches: ["**"]
  pull_request:
  workflow_call:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 120
    container:
      image: golang:1.26-bookworm # scripts/install-test-deps.sh names Debian's packages
      options: --privileged --shm-size 1g # some tests make network namespaces, and mount small disks
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # the linters look only at scripts that were added after an earlier commit
      - uses: mamba-org/setup-micromamba@v2 # which installs those linters
      - run: git config --global --add safe.directory "$PWD"
      - run: .ci/run

  build:
    needs: test
    if: github.event_name == 'push' && github.ref_type == 'branch'
    runs-on: ubuntu-latest
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
      - uses: mamba-org/setup-micromamba@v2 # which fetches the library that reads pictures
      - run: make release
      - run: docker build -f packaging/Dockerfile -t kestrel dist && docker run --rm kestrel demo
      - uses: actions/upload-artifact@v4
        with:
          name: kestrel
          if-no-files-found: error
          path: |
            dist/*.tar.gz
            dist/*.zip
            dist/*.deb
            dist/*.rpm
            dist/checksums.txt
