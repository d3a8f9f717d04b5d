package main

import (
	_ "embed"
	"fmt"
	"runtime/debug"
	"strings"
)

// number is this release's number, or the next one's with "-dev". It is a file and not a tag, because tags do not survive every copy of
// a repository.
//
//go:embed VERSION
var number string

// version replaces all of buildVersion, if a test's build sets it with -ldflags.
var version string

// buildVersion returns the number, and the commit if that is known, as in 0.7.0+1a2b3c4d.
func buildVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", strings.TrimSpace(number), setting.Value)
			}
		}
	}
	return strings.TrimSpace(number)
}

func (env *environment) tellOfNewer(number string) {
	env.note("This swarm runs Kestrel %s, and this is %s. Nothing updates itself, so install the newer version when you can.", number, buildVersion())
}
