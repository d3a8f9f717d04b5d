package release

import (
	"slices"
	"strings"

	"golang.org/x/mod/semver"
)

// publishedAt is where the project's workflow puts each release's files, in a folder that is named for its tag.
const publishedAt = "https://github.com/kestrel-commons/kestrel/releases/download/"

// WithPublished adds a link to the project's own archive for each system that an offer lacks, if a version is a numbered release.
// It asks no server, so those archives have no checksums.
func (o Offer) WithPublished(version string) Offer {
	tag, _, _ := strings.Cut("v"+version, "+")
	if o.Pending || semver.Canonical(tag) != tag || semver.Prerelease(tag) != "" {
		return o
	}
	o.Archives = slices.Clone(o.Archives)
	for _, os := range []string{"linux", "darwin", "windows"} {
		for _, arch := range []string{"amd64", "arm64"} {
			a := Archive{OS: os, Arch: arch, Published: true}
			a.Name = a.folder() + a.suffix()
			a.URL = publishedAt + tag + "/" + a.Name
			if !slices.ContainsFunc(o.Archives, func(own Archive) bool { return own.OS == os && own.Arch == arch }) {
				o.Archives = append(o.Archives, a)
			}
		}
	}
	return o
}
