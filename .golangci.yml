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
          files: ["!$test", "**/internal/model/**", "**/internal/wire/**"]
          deny: &project
            - pkg: github.com/kestrel-commons/kestrel/internal
              desc: a package imports only its own layer and those below it (see CONTRIBUTING.md)
          allow:
            - github.com/kestrel-commons/kestrel/internal/ctxtime
            - github.com/kestrel-commons/kestrel/internal/durable
            - github.com/kestrel-commons/kestrel/internal/units
            - github.com/kestrel-commons/kestrel/internal/model
            - github.com/kestrel-commons/kestrel/internal/wire
        # These own the sockets and the files.
        resources:
          list-mode: lax
          files: ["!$test", "**/internal/network/**", "**/internal/store/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/ctxtime
            - github.com/kestrel-commons/kestrel/internal/durable
            - github.com/kestrel-commons/kestrel/internal/units
            - github.com/kestrel-commons/kestrel/internal/model
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/network
            - github.com/kestrel-commons/kestrel/internal/store
        # An engine is given verified slices, and knows nothing of peers.
        engines:
          list-mode: lax
          files: ["!$test", "**/internal/engine/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/ctxtime
            - github.com/kestrel-commons/kestrel/internal/durable
            - github.com/kestrel-commons/kestrel/internal/units
            - github.com/kestrel-commons/kestrel/internal/model/gguf
            - github.com/kestrel-commons/kestrel/internal/model/manifest
            - github.com/kestrel-commons/kestrel/internal/engine
        # Policy is pure: events and time go in, and work comes out.
        policy:
          list-mode: lax
          files: ["!$test", "**/internal/network/governor/**", "**/internal/tracker/index/**", "**/internal/tracker/placement/**", "**/internal/peer/schedule/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/model/gguf
            - github.com/kestrel-commons/kestrel/internal/model/manifest
            - github.com/kestrel-commons/kestrel/internal/model/popularity
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/tracker/index
            - github.com/kestrel-commons/kestrel/internal/tracker/placement
            - github.com/kestrel-commons/kestrel/internal/peer/schedule
        retention:
          list-mode: lax
          files: ["!$test", "**/internal/store/retain/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/model/catalog
            - github.com/kestrel-commons/kestrel/internal/model/manifest
            - github.com/kestrel-commons/kestrel/internal/wire
        # A peer moves slices, and knows nothing of engines or of how a tracker works.
        peers:
          list-mode: lax
          files: ["!$test", "**/internal/peer/**"]
          deny: *project
          allow:
            - github.com/kestrel-commons/kestrel/internal/ctxtime
            - github.com/kestrel-commons/kestrel/internal/durable
            - github.com/kestrel-commons/kestrel/internal/units
            - github.com/kestrel-commons/kestrel/internal/model
            - github.com/kestrel-commons/kestrel/internal/wire
            - github.com/kestrel-commons/kestrel/internal/network
            - github.com/kestrel-commons/kestrel/internal/store
            - github.com/kestrel-commons/kestrel/internal/peer
        trackers:
          files: ["!$test", "**/internal/tracker/**", "**/internal/standin/**"]
          deny:
            - {pkg: github.com/kestrel-commons/kestrel/internal/node, desc: node wires this layer together}
            - &httpd {pkg: github.com/kestrel-commons/kestrel/internal/httpd, desc: the HTTP servers are built on this layer}
            - &cli {pkg: github.com/kestrel-commons/kestrel/internal/cli, desc: the commands are built on this layer}
        nodes:
          files: ["!$test", "**/internal/node/**"]
          deny: [*httpd, *cli]
        servers:
          files: ["!$test", "**/internal/httpd/**"]
          deny: [*cli]
        quic:
          files: ["!**/internal/network/transport/**", "!**/test/strangers/**", "!**/test/quicmemory_linux_test.go"] # an attacker brings its own
          deny:
            - {pkg: github.com/apernet/quic-go, desc: only package transport depends on this fork}
        product:
          files: ["!$test", "**/internal/**", "**/cmd/kestrel/**"]
          deny:
            - {pkg: github.com/kestrel-commons/kestrel/lab, desc: nothing of the lab is in the product's binary}
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go|^test/hostile/
        linters: [errcheck]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
