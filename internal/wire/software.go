package wire

import "strings"

// These constants limit the fields in which nodes report which version of Kestrel they run.
const (
	MaxBuildBytes = 64
	// MaxVersionCounts is the most combinations of release and role that one Status may list.
	MaxVersionCounts = 64
)

// Software is the version of Kestrel that a node says that it runs. It may be false, so it decides nothing.
type Software struct {
	// Protocol is the node's Version.
	Protocol int `json:"protocol"`
	// Build is the name of its release, as `kestrel --version` prints it.
	Build string `json:"build"`
}

// Running returns the Software of this program, given the name of its release.
func Running(build string) Software {
	build = strings.Map(func(r rune) rune {
		if unfitForBuild(r) {
			return '_'
		}
		return r
	}, build)
	return Software{Protocol: Version, Build: build[:min(len(build), MaxBuildBytes)]}
}

// unfitForBuild reports whether a character is forbidden in a release's name. Control characters
// could move a terminal's cursor, and spaces could be used to spell a message.
func unfitForBuild(r rune) bool { return r <= ' ' || r > '~' }

func (c *codec) software(s *Software) {
	number(c, &s.Protocol)
	c.string(&s.Build, MaxBuildBytes)
	if c.decoding && strings.ContainsFunc(s.Build, unfitForBuild) {
		c.fail()
	}
}

// VersionCount counts the live nodes of one role that run the same Software.
type VersionCount struct {
	Software
	Role  string `json:"role"`
	Count int    `json:"count"`
}

func (c *codec) versionCount(v *VersionCount) {
	c.software(&v.Software)
	c.label(&v.Role)
	number(c, &v.Count)
}
