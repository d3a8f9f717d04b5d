package release

import "testing"

func TestANumberedReleaseLinksToTheArchivesThatAnOfferLacks(t *testing.T) {
	own := Offer{Archives: []Archive{{Name: "kestrel-linux-amd64.tar.gz", OS: "linux", Arch: "amd64", URL: Path + "kestrel-linux-amd64.tar.gz"}}}
	for _, version := range []string{"0.7.0-dev+1a2b3c4d", "56a64e4b", "12345678", "", "../1.0.0"} {
		if got := own.WithPublished(version).Archives; len(got) != 1 {
			t.Errorf("%q is no release, but its page offers %v", version, got)
		}
	}
	offer := own.WithPublished("0.7.0+1a2b3c4d")
	for agent, want := range map[string]string{
		"X11; Linux x86_64": "download/kestrel-linux-amd64.tar.gz",
		"Windows NT 10.0":   publishedAt + "v0.7.0/kestrel-windows-amd64.zip",
		"Macintosh; Intel":  publishedAt + "v0.7.0/kestrel-darwin-arm64.tar.gz",
	} {
		if got, others := offer.For(agent); got == nil || got.URL != want || len(others) != 5 {
			t.Errorf("%s is offered %v and %d others, want %s and 5", agent, got, len(others), want)
		}
	}
}
