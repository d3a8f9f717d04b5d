package api

import "github.com/kestrel-commons/kestrel/internal/node/chatter"

// versionHeader is the response header that names the version of the model that replied. It is missing if the response had
// to begin before a version was chosen.
const versionHeader = "Kestrel-Version"

// setVersion notes which version of the model is answering.
func (c *Conn) setVersion(version chatter.Version) {
	c.version = version
	if !c.started {
		c.w.Header().Set(versionHeader, version.Ref)
	}
}

// WithVersion adds the field "kestrel" to a part of an answer, once it is known which version is answering.
func (c *Conn) WithVersion(part Object) Object {
	if c.version.Ref != "" {
		part["kestrel"] = c.version
	}
	return part
}

// WithModel is like WithVersion, and also adds the field "model". That field normally repeats the name that the client asked
// for. If a replaced or withdrawn version is replying, it has NAME@VERSION instead, so that any client shows the difference.
func (c *Conn) WithModel(part Object, asked string) Object {
	part["model"] = asked
	if c.version.Retired != "" {
		part["model"] = c.version.Ref
	}
	return c.WithVersion(part)
}

// Version returns NAME@VERSION of the model that is answering, which is empty until the reply's first piece.
func (c *Conn) Version() string { return c.version.Ref }
