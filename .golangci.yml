version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    staticcheck:
      checks: [all, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022, -QF1001] # revive has the first six; the last is taste
    misspell:
      mode: restricted
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-strings
        - name: exported
          arguments: [disableChecksOnConstants, disableChecksOnMethods]
        - name: file-length-limit
          arguments: [{max: 500}]
          exclude: [TEST]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: var-naming
    depguard:
      rules:
        # Formats know only each other.
        formats:
          list-mode: lax
          files: ["!$test", "**/internal/gguf/**", "**/internal/manifest/**", "**/internal/wire/**", "**/internal/catalog/**"]
          deny: &project
            - pkg: github.com/kestrel-commons/kestrel/internal
              desc: a package imports only its own layer and those below it (see CONTRIBUTING.md)
          allow:
            - github.com/kestrel-commons/kestrel/internal/gguf
            - github.com/kestrel-commons/kestrel/internal/manifest
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/catalog
        # Policy is pure: events and time go in, and work comes out.
        policy:
          list-mode: lax
          files: ["!$test", "**/internal/index/**", "**/internal/placement/**", "**/internal/schedule/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/gguf
            - github.com/kestrel-commons/kestrel/internal/manifest
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/catalog
            - github.com/kestrel-commons/kestrel/internal/index
            - github.com/kestrel-commons/kestrel/internal/placement
        # These own the sockets and the files.
        resources:
          list-mode: lax
          files: ["!$test", "**/internal/network/**", "**/internal/store/**", "**/internal/library/**", "**/internal/publish/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/gguf
            - github.com/kestrel-commons/kestrel/internal/manifest
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/catalog
            - github.com/kestrel-commons/kestrel/internal/durable
            - github.com/kestrel-commons/kestrel/internal/network
            - github.com/kestrel-commons/kestrel/internal/store
            - github.com/kestrel-commons/kestrel/internal/library
        # An engine is given verified slices, and knows nothing of peers.
        engines:
          list-mode: lax
          files: ["!$test", "**/internal/engine/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/gguf
            - github.com/kestrel-commons/kestrel/internal/manifest
            - github.com/kestrel-commons/kestrel/internal/engine
            - github.com/kestrel-commons/kestrel/internal/durable
        moving-parts:
          files: ["!$test", "**/internal/{directory,donor,exchange,pager,relay,tracker}/**"]
          deny:
            - {pkg: github.com/kestrel-commons/kestrel/internal/api, desc: the API is built on this layer}
            - {pkg: github.com/kestrel-commons/kestrel/internal/endpoint, desc: the owner's endpoint is built on this layer}
            - {pkg: github.com/kestrel-commons/kestrel/internal/web, desc: the pages are built on this layer}
            - {pkg: github.com/kestrel-commons/kestrel/internal/node, desc: node wires this layer together}
        product:
          files: ["!$test", "!**/internal/lab/**", "!**/cmd/kestrel-lab/**", "!**/test/**"]
          deny:
            - {pkg: github.com/kestrel-commons/kestrel/internal/lab, desc: nothing of the lab is in the product's binary}
        libp2p:
          files: ["!$test", "!**/internal/network/**", "!**/internal/lab/**"]
          deny:
            - {pkg: github.com/libp2p/go-libp2p, desc: only package network touches libp2p}
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [errcheck]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
