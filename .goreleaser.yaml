version: 2
project_name: kestrel

before:
  hooks: [packaging/completions.sh]

builds:
  - main: ./cmd/kestrel
    env: [CGO_ENABLED=0]
    goos: [linux, darwin, windows]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    ldflags: ["-s -w -X main.version={{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    format_overrides:
      - {goos: windows, formats: [zip]}
    files:
      - LICENSE
      - README.md
      - packaging/kestrel@.service
      - {src: bin/completions/*, dst: completions}

nfpms:
  - formats: [deb, rpm]
    description: Chat with mixture-of-experts models that nobody has downloaded
    homepage: https://github.com/kestrel-commons/kestrel
    maintainer: The Kestrel Commons authors
    license: Apache-2.0
    scripts:
      postinstall: packaging/postinstall.sh
    contents:
      - {src: packaging/kestrel@.service, dst: /usr/lib/systemd/system/kestrel@.service}
      - {src: bin/completions/kestrel.bash, dst: /usr/share/bash-completion/completions/kestrel}
      - {src: bin/completions/kestrel.zsh, dst: /usr/share/zsh/vendor-completions/_kestrel}
      - {src: bin/completions/kestrel.fish, dst: /usr/share/fish/vendor_completions.d/kestrel.fish}

release:
  github: {owner: kestrel-commons, name: kestrel}
  draft: true
