package api

import "github.com/kestrel-commons/kestrel/internal/node"

// versionHeader names the version that answered, unless the answer had to begin before one was chosen.
const versionHeader = "Kestrel-Version"

// setVersion notes which version of the model is answering.
func (c *Conn) setVersion(version node.Version) {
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

// WithModel is like WithVersion, and also adds the field "model". That repeats what the client asked for, unless a
// retired version is answering. It then has NAME@VERSION, so that even a client that knows nothing of Kestrel shows it.
func (c *Conn) WithModel(part Object, asked string) Object {
	part["model"] = asked
	if c.version.Retired != "" {
		part["model"] = c.version.Ref
	}
	return c.WithVersion(part)
}

// Version returns NAME@VERSION of the model that is answering, which is empty until the reply's first piece.
func (c *Conn) Version() string { return c.version.Ref }
