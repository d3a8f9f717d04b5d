package dialect

// CallsTools reports whether a request may offer the model tools.
func (t *Template) CallsTools() bool { return !t.foreignCalls }

// Reasons reports whether the model reasons before it answers, in a markup that Kestrel can read.
func (t *Template) Reasons() bool { return t.reasons }
