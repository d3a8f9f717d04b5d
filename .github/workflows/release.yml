# For a tag such as v0.7.0: runs the tests, builds and signs the archives, the packages and the container image, and drafts the release.
# A maintainer publishes the draft. The signatures are Sigstore's, and name this workflow and the commit, so there is no key to keep.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  test:
    uses: ./.github/workflows/ci.yml

  release:
    needs: test
    runs-on: ubuntu-latest
    timeout-minutes: 90
    permissions:
      contents: write
      packages: write
      id-token: write
      attestations: write
    env:
      IMAGE: ghcr.io/${{ github.repository }}
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - name: The tag is the program's version
        run: test "$GITHUB_REF_NAME" = "v$(cat cmd/kestrel/VERSION)"
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
          cache: false # A release is built from its sources alone.
      - uses: mamba-org/setup-micromamba@v2 # which fetches the library that reads pictures
      - run: make release
      - name: Sign the archives and the packages
        uses: actions/attest-build-provenance@v2
        with:
          subject-checksums: dist/checksums.txt

      - uses: docker/setup-qemu-action@v3
      - uses: docker/setup-buildx-action@v3
      - uses: docker/login-action@v3
        with:
          registry: ghcr.io
          username: ${{ github.actor }}
          password: ${{ github.token }}
      - id: names
        uses: docker/metadata-action@v5
        with:
          images: ${{ env.IMAGE }}
          tags: type=semver,pattern={{version}} # That adds "latest", unless the version is a pre-release.
      - id: image
        uses: docker/build-push-action@v6
        with:
          context: dist
          file: packaging/Dockerfile
          platforms: linux/amd64,linux/arm64
          tags: ${{ steps.names.outputs.tags }}
          labels: ${{ steps.names.outputs.labels }}
          push: true
      - name: Sign the image
        uses: actions/attest-build-provenance@v2
        with:
          subject-name: ${{ env.IMAGE }}
          subject-digest: ${{ steps.image.outputs.digest }}
          push-to-registry: true

      - name: Draft the release
        env:
          GH_TOKEN: ${{ github.token }}
        run: >-
          gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes "CHANGELOG.md says what is new, and how to upgrade."
          dist/*.tar.gz dist/*.zip dist/*.deb dist/*.rpm dist/checksums.txt packaging/compose.yaml
