name: kestrel
arch: ${ARCH}
version: ${VERSION}
description: Chat with mixture-of-experts models that nobody has downloaded
homepage: https://github.com/kestrel-commons/kestrel
maintainer: The Kestrel Commons authors
license: Apache-2.0
scripts:
  postinstall: packaging/postinstall.sh
overrides:
  deb: {depends: [libstdc++6], recommends: [libvulkan1]}
  rpm: {depends: [libstdc++], recommends: [vulkan-loader]}
contents:
  # The program looks for the engine beside itself.
  - {src: "${RELEASE}/kestrel", dst: /usr/lib/kestrel/kestrel, expand: true}
  - {src: "${RELEASE}/engine", dst: /usr/lib/kestrel/engine, type: tree, expand: true}
  - {src: /usr/lib/kestrel/kestrel, dst: /usr/bin/kestrel, type: symlink}
  - {src: models/fledgling.gguf, dst: /usr/share/kestrel/models/fledgling.gguf}
  - {src: packaging/kestrel@.service, dst: /usr/lib/systemd/system/kestrel@.service}
  - {src: "${RELEASE}/completions/kestrel.bash", dst: /usr/share/bash-completion/completions/kestrel, expand: true}
  - {src: "${RELEASE}/completions/kestrel.zsh", dst: /usr/share/zsh/vendor-completions/_kestrel, expand: true}
  - {src: "${RELEASE}/completions/kestrel.fish", dst: /usr/share/fish/vendor_completions.d/kestrel.fish, expand: true}
